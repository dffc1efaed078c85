#include "bench/check/metrics.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "bench/check/node_metrics.h"
#include "bench/check/progress_metrics.h"
#include "bench/check/run_analysis.h"

namespace eagerpipe::bench {
namespace {

using Defect = RunAnalysis::Defect;

struct ChunkCounts {
  size_t matching = 0;
  size_t total = 0;

  MetricValue get_count() const { return total == 0 ? MetricValue() : matching; }
  MetricValue get_fraction() const { return total == 0 ? MetricValue() : static_cast<double>(matching) / total; }
};

template <class Predicate>
ChunkCounts count_chunks(const Selection& selection, Predicate is_matching) {
  ChunkCounts counts;
  selection.visit_chunks([&](const ChunkRecord& chunk, double delivered_s) {
    counts.matching += is_matching(chunk, delivered_s) ? 1 : 0;
    ++counts.total;
  });
  return counts;
}

/// A count over a selection without chunks is no evidence, unless it is positive.
MetricValue require_chunks(const Selection& selection, size_t count) {
  const bool has_samples = count > 0 || count_chunks(selection, [](const auto&...) { return true; }).total > 0;
  return has_samples ? count : MetricValue();
}

MetricValue count_lost_chunks(const Selection& selection) {
  return count_chunks(selection,
                      [](const ChunkRecord& chunk, double delivered_s) {
                        return chunk.accepted_s != kInfinity && delivered_s == kInfinity;
                      })
      .get_count();
}

MetricValue count_unfinished_chunks(const Selection& selection) {
  const History& history = selection.get_run().history;
  size_t count = 0;
  for (const auto& entry : history.pending_chunks) {
    const StreamRecord& stream = history.streams.at(entry.first);
    selection.visit_chunks(stream, [&](const ChunkRecord& chunk, double delivered_s) {
      const auto sequence = static_cast<uint64_t>(&chunk - stream.chunks.data());
      const bool is_pending = entry.second.begin_sequence <= sequence && sequence < entry.second.end_sequence;
      count += is_pending && chunk.accepted_s != kInfinity && delivered_s == kInfinity ? 1 : 0;
    });
  }
  return require_chunks(selection, count);
}

MetricValue count_late_chunks(const Selection& selection) {
  const double timeout_s = selection.get_run().history.drain_timeout_s;
  const auto is_late = [&](const ChunkRecord&, double delivered_s) {
    return delivered_s > timeout_s && delivered_s != kInfinity;
  };
  return count_chunks(selection, is_late).get_count();
}

MetricValue count_unanswered_chunks(const Selection& selection) {
  return count_chunks(selection, [](const ChunkRecord& chunk, double) { return chunk.is_awaiting_reply; }).get_count();
}

MetricValue compute_busy_fraction(const Selection& selection) {
  return count_chunks(selection, [](const ChunkRecord& chunk, double) { return chunk.is_refused; }).get_fraction();
}

/// A result of no known chunk counts in every selection.
template <Defect kDefect>
MetricValue count_defects(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  return require_chunks(
      selection, std::ranges::count_if(run.defects, [&](const RunAnalysis::DefectiveResult& item) {
        const ChunkRecord* chunk = run.find_chunk(item.result->stream_index, item.result->sequence);
        return item.defect == kDefect &&
               (chunk == nullptr || (selection.contains_stream(run.history.streams[item.result->stream_index]) &&
                                     selection.contains_chunk(*chunk)));
      }));
}

MetricValue count_incorrect_results(const Selection& selection) {
  const MetricValue count = count_defects<Defect::kIncorrect>(selection);
  return count > 0 || selection.get_run().history.has_expected_results ? count : MetricValue();
}

template <int kPerMille>
MetricValue compute_latency_ms(const Selection& selection) {
  std::vector<double> latencies_ms;
  selection.visit_chunks(
      [&](const ChunkRecord& chunk, double delivered_s) { latencies_ms.push_back((delivered_s - chunk.due_s) * 1e3); });
  return compute_percentile(latencies_ms, kPerMille / 1000.0);
}

std::vector<double> list_busy_delays_ms(const Selection& selection) {
  std::vector<double> delays_ms;
  for (const StreamRecord& stream : selection.get_run().history.streams) {
    for (const BusyRecord& busy : stream.busy_replies) {
      const bool is_promoted = busy.sequence < stream.chunks.size() && stream.chunks[busy.sequence].is_promoted;
      if (selection.contains_stream(stream) &&
          selection.contains_chunk({.due_s = busy.due_s, .is_promoted = is_promoted})) {
        delays_ms.push_back(busy.delay_s * 1e3);
      }
    }
  }
  return delays_ms;
}

MetricValue count_busy_replies(const Selection& selection) {
  return require_chunks(selection, list_busy_delays_ms(selection).size());
}

MetricValue compute_busy_reply_ms(const Selection& selection) {
  std::vector<double> delays_ms = list_busy_delays_ms(selection);
  return compute_percentile(delays_ms, 0.99);
}

MetricValue compute_delivered_mbit_s(const Selection& selection) {
  const Range requested_s = selection.get_interval_s();
  const Range interval_s = requested_s.end == kInfinity ? selection.get_load_interval_s() : requested_s;
  double byte_count = 0;
  bool has_chunks = false;
  selection.replace_interval({0, kInfinity}).visit_chunks([&](const ChunkRecord& chunk, double delivered_s) {
    byte_count += interval_s.contains(delivered_s) ? chunk.byte_count : 0;
    has_chunks = true;
  });
  return has_chunks && interval_s.get_length() > 0 ? byte_count * 8 / 1e6 / interval_s.get_length() : MetricValue();
}

MetricValue compute_core_seconds_per_gb(const Selection& selection) {
  const Range interval_s = selection.get_load_interval_s();
  const MetricValue mbit_s = compute_delivered_mbit_s(selection.replace_interval(interval_s));
  double cpu_s = 0;
  for (const NodeRecord& node : selection.get_run().history.nodes) {
    cpu_s += compute_cpu_s(node, interval_s);
  }
  return mbit_s && cpu_s > 0 ? cpu_s / (*mbit_s / 8e3 * interval_s.get_length()) : MetricValue();
}

struct Metric {
  std::string_view name;
  bool includes_warmup;
  MetricValue (*compute)(const Selection&);
};

constexpr Metric kMetrics[] = {
    {"lost_chunk_count", true, count_lost_chunks},
    {"unfinished_chunk_count", true, count_unfinished_chunks},
    {"late_chunk_count", true, count_late_chunks},
    {"duplicate_result_count", true, count_defects<Defect::kDuplicate>},
    {"order_violation_count", true, count_defects<Defect::kOutOfOrder>},
    {"incorrect_result_count", true, count_incorrect_results},
    {"unanswered_chunk_count", true, count_unanswered_chunks},
    {"buffer_limit_violation_count", true, count_buffer_limit_violations},
    {"max_memory_excess_bytes", true, compute_max_memory_excess_bytes},
    {"unplanned_exit_count", true, count_unplanned_exits},
    {"max_stall_s", true, compute_max_stall_s},
    {"degraded_stream_fraction", false, compute_degraded_stream_fraction},
    {"min_unaffected_throughput_ratio", false, compute_min_unaffected_throughput_ratio},
    {"min_spared_throughput_ratio", false, compute_min_spared_throughput_ratio},
    {"degraded_unaffected_fraction", false, compute_degraded_unaffected_fraction},
    {"p50_latency_ms", false, compute_latency_ms<500>},
    {"p90_latency_ms", false, compute_latency_ms<900>},
    {"p99_latency_ms", false, compute_latency_ms<990>},
    {"p999_latency_ms", false, compute_latency_ms<999>},
    {"max_latency_ms", false, compute_latency_ms<1000>},
    {"busy_fraction", false, compute_busy_fraction},
    {"busy_reply_count", false, count_busy_replies},
    {"p99_busy_reply_ms", false, compute_busy_reply_ms},
    {"delivered_mbit_s", false, compute_delivered_mbit_s},
    {"max_tap_backlog_s", true, compute_max_tap_backlog_s},
    {"max_port_utilization", false, compute_max_port_utilization},
    {"max_port_imbalance", false, compute_max_port_imbalance},
    {"max_node_imbalance", false, compute_max_node_imbalance},
    {"min_node_share", false, compute_min_node_share},
    {"core_seconds_per_gb", false, compute_core_seconds_per_gb},
    {"stream_move_count", false, count_stream_moves},
    {"partition_move_count", false, count_partition_moves},
    {"takeover_count", false, count_takeovers},
    {"handover_count", false, count_handovers},
    {"map_versions_per_s", false, compute_map_versions_per_s},
    {"max_time_to_full_replication_s", true, compute_max_time_to_full_replication_s},
    {"no_compute_fraction", false, compute_no_compute_fraction},
};

}  // namespace

std::vector<std::string_view> list_metric_names() {
  std::vector<std::string_view> names;
  for (const Metric& metric : kMetrics) {
    names.push_back(metric.name);
  }
  return names;
}

MetricValue compute_metric(std::string_view name, const Selection& selection) {
  const Metric& metric = *std::ranges::find(kMetrics, name, &Metric::name);
  return metric.compute(metric.includes_warmup ? selection : selection.exclude_warmup());
}

MetricValue compute_percentile(std::vector<double>& values, double fraction) {
  if (values.empty()) {
    return std::nullopt;
  }
  const auto rank = static_cast<size_t>(std::max(1.0, std::ceil(fraction * values.size() - 1e-9)));
  std::ranges::nth_element(values, values.begin() + rank - 1);
  return values[rank - 1];
}

}  // namespace eagerpipe::bench
