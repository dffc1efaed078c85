#pragma once

#include "bench/check/report.h"
#include "sim/scenario/scenario_generator.h"

namespace eagerpipe::sim {

/// Simulates the reference, and limits the steady p99 of each class in `generated.scenario` to twice that of the
/// reference. Returns the reference's report.
bench::Report add_latency_criteria(GeneratedScenario& generated, std::vector<std::string> settings = {});

/// Whether a run of a generated scenario has passed every criterion but those of latency.
bool has_kept_promises(const bench::Report& report);
bool has_met_latency_limits(const bench::Report& report);

}  // namespace eagerpipe::sim
