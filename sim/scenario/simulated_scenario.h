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
