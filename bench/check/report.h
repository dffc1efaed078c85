#pragma once

#include <string>

#include <nlohmann/json.hpp>

#include "bench/check/history.h"

namespace eagerpipe::bench {

/// Keeps its members in the order of docs/benchmarks.md. An infinite value and a metric without samples are null.
using Report = nlohmann::ordered_json;

/// The checker: evaluates the scenario's criteria and every metric.
Report create_report(const History& history);

/// 0 if the run passed, 1 if a criterion failed, and 2 if it is invalid.
int get_exit_status(const Report& report);

/// A table for the terminal.
std::string format_report(const Report& report);
/// One line: what failed, then the other criteria whose value is not 0.
std::string summarize_report(const Report& report);

}  // namespace eagerpipe::bench
