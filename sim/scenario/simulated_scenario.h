// Runs a scenario of eagerpipe-bench in virtual time.
//
// The synthetic stages take their declared cost. Other CPU time is 30 us per wake-up, 2 us per loop iteration, and 6 us
// plus 0.3 ns per byte for each socket call and log write. Ports have their rate and delay, and connections take turns
// in segments of 64 KiB; clients' ports have no limit. A synced write takes 0.5 to 2 ms. A request to etcd takes up to
// 20 ms, and no member fails. A node that `kill_node` restarts needs an empty disk.
#pragma once

#include <spdlog/common.h>

#include "bench/check/history.h"

namespace eagerpipe::sim {

/// Runs a scenario of eagerpipe-bench in virtual time, and prints its progress to stderr. The scenario's seed
/// determines the run. `settings` are KEY=VALUE assignments for every node. Throws Error. Not thread-safe, because it
/// sets the default logger.
bench::History simulate_scenario(const std::string& scenario_text, const std::vector<std::string>& settings = {},
                                 spdlog::level::level_enum log_level = spdlog::level::info);

}  // namespace eagerpipe::sim
