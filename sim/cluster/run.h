#pragma once

#include <string>

#include "base/time.h"
#include "sim/cluster/schedule.h"

namespace eagerpipe::sim {

struct RunResult {
  /// The first promise or invariant that was broken, and how; empty if the run passed.
  std::string violation;
  /// Equal for equal seeds.
  uint64_t fingerprint = 0;
  uint64_t result_count = 0;
  Duration virtual_time{};
  /// Only for a lasting failure.
  Duration max_stall{};
};

struct RunOptions {
  /// Prints the events and the final state to stderr.
  bool is_verbose = false;
  /// As Schedule::has_busy_shards.
  bool has_busy_shards = false;
  /// As Schedule::has_archive.
  bool has_archive = false;
  /// Replaces the profile that the seed determines.
  std::optional<Profile> profile;
};

/// Runs the schedule of `seed`. A failed check of the production code aborts the process. Not thread-safe, because it
/// sets the default logger.
RunResult run_schedule(uint64_t seed, const RunOptions& options = {});
/// The same for a given `schedule`. `seed` determines the timing and the targets that it leaves open.
RunResult run_schedule(const Schedule& schedule, uint64_t seed, bool is_verbose = false);

}  // namespace eagerpipe::sim
