#include "bench/check/healthy_sites.h"

#include <algorithm>

#include "bench/check/metrics.h"
#include "bench/check/series.h"

namespace eagerpipe::bench {
namespace {

constexpr double kMaxStealCores = 0.5;

}  // namespace

std::vector<bool> find_starved_sites(const RunAnalysis& run) {
  std::vector<bool> is_starved(run.scenario.taps.site_count, true);
  for (const SiteRecord& site : run.history.sites) {
    is_starved.at(site.index) = site.steal_cores >= kMaxStealCores;
  }
  return is_starved;
}

Report describe_healthy_sites(const RunAnalysis& run) {
  if (run.history.sites.empty()) {
    return nullptr;
  }
  const std::vector<bool> is_starved = find_starved_sites(run);
  std::vector<Report> steal_cores(is_starved.size());
  for (const SiteRecord& site : run.history.sites) {
    steal_cores.at(site.index) = to_json(site.steal_cores);
  }
  Report classes;
  for (const StreamClass& stream_class : run.scenario.classes) {
    const Selection selection(run, stream_class.name, std::nullopt);
    for (const char* metric : {"p50_latency_ms", "p90_latency_ms", "p99_latency_ms", "busy_fraction"}) {
      classes[stream_class.name][metric] = {
          {"all", to_json(compute_metric(metric, selection))},
          {"healthy", to_json(compute_metric(metric, selection.exclude_sites(is_starved)))}};
    }
  }
  return {{"count", std::ranges::count(is_starved, false)},
          {"total_count", is_starved.size()},
          {"max_steal_cores", kMaxStealCores},
          {"steal_cores", steal_cores},
          {"classes", classes}};
}

}  // namespace eagerpipe::bench
