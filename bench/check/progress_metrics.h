// Metrics of how steadily streams advance.
#pragma once

#include "bench/check/metrics.h"

namespace eagerpipe::bench {

MetricValue compute_max_stall_s(const Selection& selection);
MetricValue compute_max_tap_backlog_s(const Selection& selection);
MetricValue compute_degraded_stream_fraction(const Selection& selection);
MetricValue compute_degraded_unaffected_fraction(const Selection& selection);
MetricValue compute_min_unaffected_throughput_ratio(const Selection& selection);
MetricValue compute_min_spared_throughput_ratio(const Selection& selection);

}  // namespace eagerpipe::bench
