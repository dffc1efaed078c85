#pragma once

#include "bench/check/metrics.h"
#include "bench/check/report.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {

Report to_json(MetricValue value);

/// Element N of each list describes the second from N to N + 1.
Report create_series(const RunAnalysis& run);

/// When each stage computed on the traced chunk of median latency; null without a trace.
Report create_chunk_timeline(const RunAnalysis& run);

}  // namespace eagerpipe::bench
