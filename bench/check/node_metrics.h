// Metrics that come from the nodes' own reports or from /proc. They ignore the group, except no_compute_fraction.
#pragma once

#include <map>

#include "bench/check/metrics.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {

MetricValue count_buffer_limit_violations(const Selection& selection);
MetricValue compute_max_memory_excess_bytes(const Selection& selection);
MetricValue count_unplanned_exits(const Selection& selection);
MetricValue compute_max_port_utilization(const Selection& selection);
MetricValue compute_max_port_imbalance(const Selection& selection);
MetricValue compute_max_node_imbalance(const Selection& selection);
MetricValue compute_min_node_share(const Selection& selection);
MetricValue count_partition_moves(const Selection& selection);
MetricValue count_takeovers(const Selection& selection);
MetricValue count_handovers(const Selection& selection);
MetricValue compute_map_versions_per_s(const Selection& selection);
MetricValue count_stream_moves(const Selection& selection);
MetricValue compute_max_time_to_full_replication_s(const Selection& selection);
MetricValue compute_no_compute_fraction(const Selection& selection);

double compute_cpu_s(const NodeRecord& node, Range interval_s);

/// Indexed like NodeSample::port_bytes. Empty if the node was not sampled at both ends of `window_s`; an element is
/// nothing if its port has no rate. The ports of a shared host, with the bytes of all its nodes, belong to the first.
std::vector<MetricValue> compute_port_utilizations(const RunAnalysis& run, const NodeRecord& node, Range window_s);

/// From a fault until the cluster map last returned to full replication before the next fault; 0 if it never left it.
double compute_time_to_full_replication_s(const RunAnalysis& run, size_t fault_index);

}  // namespace eagerpipe::bench
