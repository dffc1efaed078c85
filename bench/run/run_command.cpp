#include "bench/run/run_command.h"

#include <fstream>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "bench/check/tail_report.h"
#include "bench/run/capacity_search.h"

namespace eagerpipe::bench {
namespace {

void write_text(const std::filesystem::path& path, const std::string& text) {
  std::ofstream file(path);
  if (!path.empty() && !(file << text).flush()) {
    throw Error(ExitCode::kUsage, fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
  }
}

/// Fails before the run rather than after it, and leaves no output of an earlier run.
void truncate_outputs(const RunOptions& options, const OutputPaths& paths) {
  for (const std::filesystem::path& path : {options.host.results_path, paths.report, paths.history, paths.waits}) {
    write_text(path, "");
  }
}

void write_report(const Report& report, const OutputPaths& paths) {
  fmt::print("\n{}", format_report(report));
  write_text(paths.report, report.dump(-1, ' ', false, Report::error_handler_t::replace) + '\n');
}

void write_history_if_requested(const History& history, const OutputPaths& paths) {
  if (!paths.history.empty()) {
    write_history(history, paths.history);
  }
}

void write_waits_if_requested(const History& history, const OutputPaths& paths) {
  if (!paths.waits.empty()) {
    write_text(paths.waits, format_chunk_waits(RunAnalysis(history)));
  }
}

double compute_delivered_fraction(const History& history, const Report& report) {
  const Scenario scenario = parse_scenario(history.scenario_text);
  double offered = 0;
  double delivered = 0;
  for (size_t second = scenario.warmup_s; second + 1 <= std::min(scenario.duration_s, history.end_s); ++second) {
    offered += report["series"]["offered_mbit_s"][second].get<double>();
    delivered += report["series"]["delivered_mbit_s"][second].get<double>();
  }
  return offered > 0 ? delivered / offered : 1;
}

Report summarize_probe(const Report& report) {
  std::vector<std::string> problems = report["invalid_reasons"];
  if (problems.empty()) {
    for (const Report& criterion : report["criteria"]) {
      if (!criterion["passed"].get<bool>()) {
        problems.push_back(fmt::format("{} is {}", criterion["metric"].get<std::string>(), criterion["value"].dump()));
      }
    }
  }
  spdlog::info("probe at {:.0f} Mb/s {}{}", report["offered_mbit_s"].get<double>(),
               problems.empty() ? "passed" : "failed: ", fmt::join(problems, "; "));
  return {{"offered_mbit_s", report["offered_mbit_s"]}, {"passed", report["passed"]}, {"problems", problems}};
}

}  // namespace

int run_once(const RunOptions& options, const OutputPaths& paths) {
  truncate_outputs(options, paths);
  const History history = run_scenario(options);
  write_history_if_requested(history, paths);
  return check_history(history, paths);
}

int find_capacity(RunOptions options, const OutputPaths& paths) {
  truncate_outputs(options, paths);
  const std::filesystem::path results_path = options.host.results_path;
  if (!results_path.empty()) {
    options.host.results_path += ".probe";
  }
  options.ends_early = true;
  Report best_report = {{"passed", false}};
  Report probes = Report::array();
  const double capacity_scale = search_capacity([&](double load_scale) {
    options.load_scale = load_scale;
    const History history = run_scenario(options);
    Report report = create_report(history);
    const ProbeOutcome outcome{report["passed"], compute_delivered_fraction(history, report)};
    probes.push_back(summarize_probe(report));
    const bool is_best = outcome.has_passed || !best_report["passed"].get<bool>();
    if (is_best) {
      best_report = std::move(report);
      write_history_if_requested(history, paths);
      write_waits_if_requested(history, paths);
    }
    if (!results_path.empty()) {
      is_best ? std::filesystem::rename(options.host.results_path, results_path)
              : void(std::filesystem::remove(options.host.results_path));
    }
    return outcome;
  });
  const double capacity_mbit_s = capacity_scale > 0 ? best_report["offered_mbit_s"].get<double>() : 0;
  best_report["capacity_mbit_s"] = capacity_mbit_s;
  best_report["metrics"]["capacity_mbit_s"] = capacity_mbit_s;
  best_report["probes"] = probes;
  write_report(best_report, paths);
  fmt::print("capacity_mbit_s: {:.0f}, after {} probes\n", capacity_mbit_s, probes.size());
  return capacity_scale > 0 ? 0 : 1;
}

int check_history(const History& history, const OutputPaths& paths) {
  const Report report = create_report(history);
  write_report(report, paths);
  write_waits_if_requested(history, paths);
  return get_exit_status(report);
}

}  // namespace eagerpipe::bench
