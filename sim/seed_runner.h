#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"

namespace eagerpipe::sim {

inline constexpr size_t kMaxJobCount = 256;

struct SeedRange {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  uint64_t max_failure_count = 100;
  bool prints_runs = false;
};

struct SeedOutcome {
  bool has_passed = false;
  /// One line.
  std::string summary;
  uint64_t result_count = 0;
  Duration virtual_time{};
  /// It failed, but kept every promise.
  bool is_only_slow = false;
};

/// Runs the seeds in child processes, so that a failed check ends only its own seed. Prints their outcomes with the
/// text of `describe_seed`, and returns the exit status.
int run_seeds(const SeedRange& range, const std::function<SeedOutcome(uint64_t)>& run_seed,
              const std::function<std::string(uint64_t)>& describe_seed);

}  // namespace eagerpipe::sim
