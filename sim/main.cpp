// Runs a range of seeds of the cluster simulator in child processes, so that a failed check ends only its own seed, or
// one scenario file of eagerpipe-bench.
#include <atomic>
#include <cstring>
#include <map>

#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"
#include "bench/run/run_command.h"
#include "sim/cluster/run.h"
#include "sim/cluster/schedule.h"
#include "sim/scenario/simulated_scenario.h"

namespace eagerpipe::sim {
namespace {

constexpr size_t kMaxJobCount = 256;
constexpr unsigned kRunTimeoutSeconds = 300;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  uint64_t max_failure_count = 100;
  RunOptions run;
  bool prints_runs = false;
  std::filesystem::path scenario_path;
  std::vector<std::string> settings;
  bench::OutputPaths output_paths;
};

/// In memory that all processes share.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> run_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> result_count;
  std::atomic<uint64_t> virtual_time_ms;
  std::array<uint64_t, kMaxJobCount> current_seeds;
};

void report_failure(const Options& options, Progress& progress, uint64_t seed, const std::string& violation) {
  ++progress.failure_count;
  fmt::print("seed {} fails: {} [{}]\n", seed, violation,
             describe_schedule(generate_schedule(seed, options.run.profile)));
  std::fflush(stdout);
}

void run_job(const Options& options, Progress& progress, size_t job_index) {
  for (uint64_t index = 0;
       progress.failure_count < options.max_failure_count && (index = progress.started_count++) < options.seed_count;) {
    const uint64_t seed = progress.current_seeds[job_index] = options.first_seed + index;
    ++progress.run_count;
    alarm(kRunTimeoutSeconds);
    const RunResult result = run_schedule(seed, options.run);
    progress.result_count += result.result_count;
    progress.virtual_time_ms += result.virtual_time / 1ms;
    if (!result.violation.empty()) {
      report_failure(options, progress, seed, result.violation);
    } else if (options.prints_runs) {
      fmt::print("seed {} passes: fingerprint {:016x}, stall {:.2f} s [{}]\n", seed, result.fingerprint,
                 to_seconds(result.max_stall), describe_schedule(generate_schedule(seed, options.run.profile)));
      std::fflush(stdout);
    }
  }
}

void run_jobs(const Options& options, Progress& progress) {
  std::map<pid_t, size_t> job_indexes;
  const auto start_job = [&](size_t job_index) {
    const pid_t pid = fork();
    EAGERPIPE_CHECK(pid >= 0);
    if (pid == 0) {
      run_job(options, progress, job_index);
      std::exit(0);
    }
    job_indexes[pid] = job_index;
  };
  for (size_t job_index = 0; job_index < options.job_count; ++job_index) {
    start_job(job_index);
  }
  int status = 0;
  for (pid_t pid = 0; (pid = wait(&status)) > 0;) {
    if (status != 0) {
      const size_t job_index = job_indexes.at(pid);
      report_failure(options, progress, progress.current_seeds[job_index],
                     WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the process exited");
      start_job(job_index);
    }
  }
}

int run_seeds(const Options& options) {
  void* memory = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  EAGERPIPE_CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress{};
  if (options.seed_count == 1) {
    // In this process, for a debugger.
    run_job(options, progress, 0);
  } else {
    run_jobs(options, progress);
  }
  fmt::print("{} of {} schedules failed; {} results checked in {} s of virtual time\n", progress.failure_count.load(),
             progress.run_count.load(), progress.result_count.load(), progress.virtual_time_ms / 1000);
  return progress.failure_count == 0 ? 0 : 1;
}

int run_scenario_file(const Options& options) try {
  const bench::History history =
      simulate_scenario(bench::read_scenario_text(options.scenario_path, {}), options.settings);
  if (!options.output_paths.history.empty()) {
    bench::write_history(history, options.output_paths.history);
  }
  return bench::check_history(history, options.output_paths);
} catch (const Error& error) {
  fmt::print(stderr, "eagerpipe-sim: {}\n", error.what());
  return static_cast<int>(ExitCode::kUsage);
}

}  // namespace
}  // namespace eagerpipe::sim

int main(int argc, char** argv) {
  eagerpipe::sim::Options options;
  CLI::App app("Runs a whole cluster in virtual time under random faults, and checks its promises and invariants");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "The number of consecutive seeds")->capture_default_str();
  app.add_option("--jobs", options.job_count, "Parallel processes")
      ->check(CLI::Range(size_t{1}, eagerpipe::sim::kMaxJobCount));
  app.add_option("--max-failures", options.max_failure_count, "Starts no further seed after this many failures")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_flag("--print-runs", options.prints_runs, "Prints a line for each seed that passes, too");
  app.add_flag("--verbose", options.run.is_verbose, "Prints each event and the final state to stderr");
  app.add_flag("--busy-shards", options.run.has_busy_shards, "Ingress and sink shards report no idle time");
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
  app.add_option("--set", options.settings, "Overrides a setting of every node, as KEY=VALUE")->needs(scenario);
  app.add_option("--report", options.output_paths.report, "Writes the scenario's JSON report")->needs(scenario);
  app.add_option("--history", options.output_paths.history, "Writes the scenario's history")->needs(scenario);
  CLI11_PARSE(app, argc, argv);
  return *scenario ? eagerpipe::sim::run_scenario_file(options) : eagerpipe::sim::run_seeds(options);
}
