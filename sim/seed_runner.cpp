#include "sim/seed_runner.h"

#include <array>
#include <atomic>
#include <cstring>
#include <map>

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/error.h"

namespace eagerpipe::sim {
namespace {

/// In memory that all processes share.
struct Progress {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> run_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> slow_count;
  std::atomic<uint64_t> result_count;
  std::atomic<uint64_t> virtual_time_ms;
  std::array<uint64_t, kMaxJobCount> current_seeds;
};

struct SeedRunner {
  const SeedRange& range;
  const std::function<SeedOutcome(uint64_t)>& run_seed;
  const std::function<std::string(uint64_t)>& describe_seed;
  Progress& progress;

  void report_outcome(uint64_t seed, const SeedOutcome& outcome) const {
    progress.failure_count += outcome.has_passed ? 0 : 1;
    progress.slow_count += outcome.is_only_slow ? 1 : 0;
    progress.result_count += outcome.result_count;
    progress.virtual_time_ms += outcome.virtual_time / 1ms;
    if (!outcome.has_passed || range.prints_runs) {
      fmt::print("seed {} {}: {} [{}]\n", seed, outcome.has_passed ? "passes" : "fails", outcome.summary,
                 describe_seed(seed));
      std::fflush(stdout);
    }
  }

  void run_job(size_t job_index) const {
    for (uint64_t index = 0;
         progress.failure_count < range.max_failure_count && (index = progress.started_count++) < range.seed_count;) {
      const uint64_t seed = progress.current_seeds[job_index] = range.first_seed + index;
      ++progress.run_count;
      report_outcome(seed, run_seed(seed));
    }
  }

  pid_t start_job(size_t job_index) const {
    const pid_t pid = fork();
    EAGERPIPE_CHECK(pid >= 0);
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_job(job_index);
      std::exit(0);
    }
    return pid;
  }

  void run_jobs() const {
    std::map<pid_t, size_t> job_indexes;
    for (size_t job_index = 0; job_index < range.job_count; ++job_index) {
      job_indexes[start_job(job_index)] = job_index;
    }
    int status = 0;
    for (pid_t pid = 0; (pid = wait(&status)) > 0;) {
      if (status != 0) {
        const size_t job_index = job_indexes.at(pid);
        report_outcome(progress.current_seeds[job_index],
                       {.summary = WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the process exited"});
        job_indexes[start_job(job_index)] = job_index;
      }
    }
  }
};

}  // namespace

int run_seeds(const SeedRange& range, const std::function<SeedOutcome(uint64_t)>& run_seed,
              const std::function<std::string(uint64_t)>& describe_seed) {
  void* memory = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  EAGERPIPE_CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress{};
  const SeedRunner runner{range, run_seed, describe_seed, progress};
  if (range.seed_count == 1) {
    // In this process, for a debugger.
    runner.run_job(0);
  } else {
    runner.run_jobs();
  }
  fmt::print("{} of {} schedules failed; {} results checked in {} s of virtual time\n", progress.failure_count.load(),
             progress.run_count.load(), progress.result_count.load(), progress.virtual_time_ms / 1000);
  if (progress.slow_count > 0) {
    fmt::print("{} of the failures kept every promise and missed only a latency limit\n", progress.slow_count.load());
  }
  return progress.failure_count == 0 ? 0 : 1;
}

}  // namespace eagerpipe::sim
