#pragma once

#include "bench/check/history.h"

namespace eagerpipe::bench {

/// Generates the accepted chunks of the streams in `history` again and runs them through a LocalPipeline, on all cores.
/// Sets their expected hashes and adds to the traffic counters.
void compute_expected_results(const Workload& workload, History& history);

}  // namespace eagerpipe::bench
