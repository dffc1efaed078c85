#pragma once

#include "bench/check/report.h"
#include "bench/run/scenario_runner.h"

namespace eagerpipe::bench {

/// Files to write; empty for none.
struct OutputPaths {
  std::filesystem::path report;
  std::filesystem::path history;
  std::filesystem::path waits;
};

// These print a table, and return the exit status. They throw like run_scenario.

int run_once(const RunOptions& options, const OutputPaths& paths);
/// The files describe the highest probe that passed or, if none did, the last.
int find_capacity(RunOptions options, const OutputPaths& paths);
int check_history(const History& history, const OutputPaths& paths);

}  // namespace eagerpipe::bench
