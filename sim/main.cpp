// Runs a range of seeds of the cluster simulator's fault schedules, of generated scenarios, or of a scenario file.
#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <unistd.h>

#include "base/error.h"
#include "base/files.h"
#include "base/heap.h"
#include "bench/run/run_command.h"
#include "bench/scenario/scenario_scaling.h"
#include "sim/cluster/run.h"
#include "sim/cluster/schedule.h"
#include "sim/scenario/scenario_judge.h"
#include "sim/scenario/simulated_scenario.h"
#include "sim/seed_runner.h"

namespace eagerpipe::sim {
namespace {

constexpr unsigned kScheduleTimeoutSeconds = 300;

struct Options {
  SeedRange seeds;
  bool has_seed = false;
  RunOptions run;
  std::filesystem::path scenario_path;
  std::filesystem::path topology_path;
  double byte_scale = 1;
  bool generates_scenarios = false;
  std::filesystem::path output_directory;
  std::vector<std::string> settings;
  bench::OutputPaths output_paths;
};

int run_schedules(const Options& options) {
  const auto run_seed = [&](uint64_t seed) {
    alarm(kScheduleTimeoutSeconds);
    const RunResult result = run_schedule(seed, options.run);
    const std::string summary =
        fmt::format("fingerprint {:016x}, stall {:.2f} s", result.fingerprint, to_seconds(result.max_stall));
    return SeedOutcome{result.violation.empty(), result.violation.empty() ? summary : result.violation,
                       result.result_count, result.virtual_time};
  };
  return run_seeds(options.seeds, run_seed,
                   [&](uint64_t seed) { return describe_schedule(generate_schedule(seed, options.run.profile)); });
}

int run_scenario_once(const Options& options, const nlohmann::json& document) {
  const bench::History history = simulate_scenario(document.dump(), options.settings);
  if (!options.output_paths.history.empty()) {
    bench::write_history(history, options.output_paths.history);
  }
  return bench::check_history(history, options.output_paths);
}

SeedOutcome run_scenario_quietly(const Options& options, const nlohmann::json& document) {
  const bench::History history = simulate_scenario(document.dump(), options.settings, spdlog::level::off);
  const bench::Report report = bench::create_report(history);
  const bool has_passed = options.generates_scenarios ? has_kept_promises(report) && has_met_latency_limits(report)
                                                      : report["passed"].get<bool>();
  return {has_passed, bench::summarize_report(report), history.results.size(), from_seconds(history.end_s),
          options.generates_scenarios && !has_passed && has_kept_promises(report)};
}

int run_scenario_file(Options options) {
  auto document = nlohmann::json::parse(bench::read_scenario_text(options.scenario_path, options.topology_path));
  bench::scale_scenario_bytes(document, options.byte_scale);
  if (!options.has_seed) {
    options.seeds.first_seed = bench::parse_scenario(document.dump()).seed;
  }
  const auto apply_seed = [&](uint64_t seed) {
    document["seed"] = seed;
    return document;
  };
  if (options.seeds.seed_count == 1) {
    return run_scenario_once(options, apply_seed(options.seeds.first_seed));
  }
  options.seeds.prints_runs = true;
  return run_seeds(
      options.seeds, [&](uint64_t seed) { return run_scenario_quietly(options, apply_seed(seed)); },
      [&](uint64_t /*seed*/) { return options.scenario_path.stem().string(); });
}

/// Returns the scenario with its latency limits, and the report of its reference.
std::pair<nlohmann::json, bench::Report> prepare_generated_scenario(const Options& options, uint64_t seed) {
  GeneratedScenario generated = generate_scenario(seed);
  bench::Report reference_report = add_latency_criteria(generated, options.settings);
  if (!options.output_directory.empty()) {
    std::filesystem::create_directories(options.output_directory);
    for (const nlohmann::json& document : {generated.scenario, generated.reference}) {
      write_private_file(options.output_directory / (document["name"].get<std::string>() + ".json"), document.dump(2));
    }
  }
  return {std::move(generated.scenario), std::move(reference_report)};
}

int run_generated_scenarios(const Options& options) {
  const auto run_seed = [&](uint64_t seed) -> SeedOutcome {
    const auto [document, reference_report] = prepare_generated_scenario(options, seed);
    if (!has_kept_promises(reference_report)) {
      return {.summary = "in the reference, " + bench::summarize_report(reference_report)};
    }
    return run_scenario_quietly(options, document);
  };
  return run_seeds(options.seeds, run_seed, [](uint64_t seed) { return generate_scenario(seed).description; });
}

int run_program(const Options& options) try {
  if (options.generates_scenarios) {
    return run_generated_scenarios(options);
  }
  return options.scenario_path.empty() ? run_schedules(options) : run_scenario_file(options);
} catch (const Error& error) {
  fmt::print(stderr, "eagerpipe-sim: {}\n", error.what());
  return static_cast<int>(ExitCode::kUsage);
}

}  // namespace
}  // namespace eagerpipe::sim

int main(int argc, char** argv) {
  eagerpipe::retain_freed_heap_pages();
  eagerpipe::sim::Options options;
  CLI::App app("Runs a whole cluster in virtual time under random faults, and checks its promises and invariants");
  app.add_option("--seed", options.seeds.first_seed, "The first seed: by default 1, or that of the scenario file");
  app.add_option("--count", options.seeds.seed_count, "The number of consecutive seeds")->capture_default_str();
  app.add_option("--jobs", options.seeds.job_count, "Parallel processes")
      ->check(CLI::Range(size_t{1}, eagerpipe::sim::kMaxJobCount));
  app.add_option("--max-failures", options.seeds.max_failure_count, "Starts no further seed after this many failures")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_flag("--print-runs", options.seeds.prints_runs, "Prints a line for each seed that passes, too");
  app.add_flag("--verbose", options.run.is_verbose, "Prints each event and the final state to stderr");
  app.add_flag("--busy-shards", options.run.has_busy_shards, "Ingress and sink shards report no idle time");
  app.add_flag("--archive", options.run.has_archive, "Ingress keeps every chunk, and each run ends by reading them");
  const std::vector<std::string> profile_names = eagerpipe::sim::list_profile_names();
  app.add_option_function<std::string>(
         "--profile",
         [&](const std::string& name) {
           options.run.profile =
               static_cast<eagerpipe::sim::Profile>(std::ranges::find(profile_names, name) - profile_names.begin());
         },
         "Gives every schedule this profile")
      ->check(CLI::IsMember(profile_names));
  CLI::Option* scenario =
      app.add_option("--scenario", options.scenario_path, "Simulates a scenario file of eagerpipe-bench instead");
  app.add_option("--topology", options.topology_path, "Replaces the scenario's node counts and shared hosts")
      ->needs(scenario);
  app.add_option("--byte-scale", options.byte_scale,
                 "Scales the scenario's rates, ports and chunks, at equal utilization")
      ->check(CLI::Range(1e-3, 1e3))
      ->needs(scenario);
  app.add_option("--set", options.settings, "Overrides a setting of every node, as KEY=VALUE");
  CLI::Option* generate = app.add_flag("--generate", options.generates_scenarios,
                                       "Simulates generated scenarios of load and slow nodes instead")
                              ->excludes(scenario);
  app.add_option("--write-scenarios", options.output_directory, "Writes the generated scenario files to this directory")
      ->needs(generate);
  app.add_option("--report", options.output_paths.report, "Writes the scenario's JSON report")->needs(scenario);
  app.add_option("--history", options.output_paths.history, "Writes the scenario's history")->needs(scenario);
  app.callback([&] {
    if (!options.settings.empty() && !*scenario && !*generate) {
      throw CLI::RequiresError("--set", "--scenario or --generate");
    }
  });
  CLI11_PARSE(app, argc, argv);
  options.has_seed = app.count("--seed") > 0;
  return eagerpipe::sim::run_program(options);
}
