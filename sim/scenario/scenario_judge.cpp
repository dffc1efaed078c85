#include "sim/scenario/scenario_judge.h"

#include "bench/check/metrics.h"
#include "bench/check/run_analysis.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

constexpr double kMaxLatencyRatio = 2;
/// A reference that balances badly must not excuse the scenario.
constexpr double kMaxReferenceLatencyMs = 1000;

bench::Range get_latency_window_s(const nlohmann::json& document) {
  const double end_s = document["duration_s"];
  return {std::max(0.0, end_s - GeneratedScenario::kLatencyWindowS), end_s};
}

}  // namespace

bench::Report add_latency_criteria(GeneratedScenario& generated, std::vector<std::string> settings) {
  // The reference may lack the headroom for a failure, and must take the whole load nevertheless.
  settings.emplace_back("admission.enabled=false");
  const bench::History history = simulate_scenario(generated.reference.dump(), settings, spdlog::level::off);
  const bench::RunAnalysis run(history);
  const bench::Range window_s = get_latency_window_s(generated.scenario);
  for (const bench::StreamClass& stream_class : run.scenario.classes) {
    const double p99_ms =
        bench::compute_metric("p99_latency_ms", {run, stream_class.name, get_latency_window_s(generated.reference)})
            .value_or(bench::kInfinity);
    const double limit_ms = kMaxLatencyRatio * std::min(p99_ms, kMaxReferenceLatencyMs);
    generated.scenario["pass_criteria"].push_back({{"metric", "p99_latency_ms"},
                                                   {"group", stream_class.name},
                                                   {"interval_s", {window_s.begin, window_s.end}},
                                                   {"max", limit_ms}});
  }
  return bench::create_report(history);
}

bool has_kept_promises(const bench::Report& report) {
  // The throughput of unaffected streams has no samples without a fault, or if the faults hit every stream.
  const bool may_lack_samples = report["faults"].empty() || report["faults"].back()["spared_stream_count"] == 0;
  return report["invalid_reasons"].empty() && report["failure_reasons"].empty() &&
         std::all_of(report["criteria"].begin(), report["criteria"].end(), [&](const bench::Report& criterion) {
           return criterion["passed"] == true || criterion["metric"] == "p99_latency_ms" ||
                  (criterion["metric"].get<std::string>().ends_with("throughput_ratio") &&
                   criterion["has_samples"] == false && may_lack_samples);
         });
}

bool has_met_latency_limits(const bench::Report& report) {
  return std::all_of(report["criteria"].begin(), report["criteria"].end(), [](const bench::Report& criterion) {
    return criterion["passed"] == true || criterion["metric"] != "p99_latency_ms";
  });
}

}  // namespace eagerpipe::sim
