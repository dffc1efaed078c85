#pragma once

#include "bench/check/report.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {

/// Where the slowest 1% of chunks waited: for each class after the warm-up, for its healthy sites if some are not, and
/// for each latency criterion that has an interval. The keys name those selections, and the values are those of
/// TraceSet::describe_tail.
Report describe_tails(const RunAnalysis& run);

/// One JSON line for each traced chunk, with the waits on its critical path.
std::string format_chunk_waits(const RunAnalysis& run);

}  // namespace eagerpipe::bench
