#include "bench/check/series.h"

#include <cmath>

#include "bench/check/intervals.h"
#include "bench/check/node_metrics.h"

namespace eagerpipe::bench {
namespace {

Report create_chunk_series(const Selection& selection, size_t second_count) {
  std::vector<double> offered_mbit(second_count);
  std::vector<double> delivered_mbit(second_count);
  std::vector<size_t> refused_counts(second_count);
  std::vector<std::vector<double>> latencies_ms(second_count);
  std::vector<double> scheduling_delays_ms(second_count);
  selection.visit_chunks([&](const ChunkRecord& chunk, double delivered_s) {
    const size_t second = std::min<size_t>(chunk.due_s, second_count - 1);
    offered_mbit[second] += chunk.byte_count * 8e-6;
    refused_counts[second] += chunk.is_refused ? 1 : 0;
    scheduling_delays_ms[second] = std::max(scheduling_delays_ms[second], chunk.scheduling_delay_10us / 1e2);
    latencies_ms[second].push_back((delivered_s - chunk.due_s) * 1e3);
    if (delivered_s >= 0 && delivered_s < second_count) {
      delivered_mbit[delivered_s] += chunk.byte_count * 8e-6;
    }
  });
  Report series = {{"offered_mbit_s", offered_mbit},
                   {"delivered_mbit_s", delivered_mbit},
                   {"refused_count", refused_counts},
                   {"max_scheduling_delay_ms", scheduling_delays_ms}};
  for (std::vector<double>& values : latencies_ms) {
    series["p50_latency_ms"].push_back(to_json(compute_percentile(values, 0.5)));
    series["p99_latency_ms"].push_back(to_json(compute_percentile(values, 0.99)));
    series["max_latency_ms"].push_back(to_json(compute_percentile(values, 1)));
  }
  return series;
}

Report create_node_series(const RunAnalysis& run, const NodeRecord& node, size_t second_count) {
  Report series = {{"role", node.role}};
  const auto role = run.scenario.cluster.roles.find(node.role);
  const size_t port_count = role == run.scenario.cluster.roles.end() ? 0 : role->second.port_rates_mbit_s.size();
  for (size_t second = 0; second < second_count; ++second) {
    const Range window_s{static_cast<double>(second), second + 1.0};
    series["cores"].push_back(compute_cpu_s(node, window_s));
    const NodeSample* sample = node.find_status(window_s.end);
    series["buffer_used_bytes"].push_back(sample == nullptr ? Report() : Report(sample->buffer_used_bytes));
    series["peak_memory_bytes"].push_back(
        sample == nullptr ? Report() : Report(sample->peak_resident_bytes + sample->socket_queue_bytes));
    std::vector<MetricValue> utilizations = compute_port_utilizations(run, node, window_s);
    utilizations.resize(2 * port_count);
    for (size_t index = 0; index < utilizations.size(); ++index) {
      series["ports"][index / 2][index % 2 == 0 ? "transmit_utilization" : "receive_utilization"].push_back(
          to_json(utilizations[index]));
    }
  }
  return series;
}

}  // namespace

Report to_json(MetricValue value) {
  if (!value || !std::isfinite(*value)) {
    return nullptr;
  }
  return *value == std::trunc(*value) && std::abs(*value) < 1e15 ? Report(static_cast<int64_t>(*value))
                                                                 : Report(*value);
}

Report create_series(const RunAnalysis& run) {
  const size_t second_count = std::max(1.0, std::ceil(run.history.end_s));
  Report series = create_chunk_series({run, "", std::nullopt}, second_count);
  for (const StreamClass& stream_class : run.scenario.classes) {
    series["groups"][stream_class.name] = create_chunk_series({run, stream_class.name, std::nullopt}, second_count);
  }
  for (size_t second = 0; second < second_count; ++second) {
    const Selection selection(run, "", Range{static_cast<double>(second), second + 1.0});
    series["stream_move_count"].push_back(to_json(count_stream_moves(selection)));
    series["partition_move_count"].push_back(to_json(count_partition_moves(selection)));
    series["takeover_count"].push_back(to_json(count_takeovers(selection)));
    series["handover_count"].push_back(to_json(count_handovers(selection)));
    series["map_versions_per_s"].push_back(to_json(compute_map_versions_per_s(selection)));
  }
  series["nodes"] = Report::object();
  for (const NodeRecord& node : run.history.nodes) {
    series["nodes"][node.name] = create_node_series(run, node, second_count);
  }
  return series;
}

Report create_chunk_timeline(const RunAnalysis& run) {
  std::vector<std::tuple<double, uint32_t, uint32_t>> traced_chunks;
  for (const NodeRecord& node : run.history.nodes) {
    for (const ComputeInterval& interval : node.compute_intervals) {
      const ChunkRecord* chunk = run.find_chunk(interval.stream_index, interval.sequence);
      if (chunk != nullptr && chunk->due_s >= run.scenario.warmup_s) {
        traced_chunks.emplace_back(run.delivered_s[interval.stream_index][interval.sequence] - chunk->due_s,
                                   interval.stream_index, interval.sequence);
      }
    }
  }
  if (traced_chunks.empty()) {
    return nullptr;
  }
  std::ranges::sort(traced_chunks);
  traced_chunks.erase(std::unique(traced_chunks.begin(), traced_chunks.end()), traced_chunks.end());
  const auto [latency_s, stream_index, sequence] = traced_chunks[traced_chunks.size() / 2];
  const ChunkRecord& chunk = *run.find_chunk(stream_index, sequence);
  Report timeline = {{"stream_name", run.history.streams[stream_index].name},
                     {"sequence", sequence},
                     {"bytes", chunk.byte_count},
                     {"accepted_ms", to_json((chunk.accepted_s - chunk.due_s) * 1e3)},
                     {"delivered_ms", to_json(latency_s * 1e3)}};
  for (const StageSpec& stage : run.scenario.cluster.pipeline.stages) {
    timeline["compute_ms"][stage.role] = Report::array();
  }
  for (const NodeRecord& node : run.history.nodes) {
    for (const ComputeInterval& interval : node.compute_intervals) {
      // Later intervals with this sequence follow its result, as those of a checkpoint or a replay do.
      if (interval.stream_index == stream_index && interval.sequence == sequence &&
          interval.begin_s < chunk.due_s + latency_s) {
        timeline["compute_ms"][node.role].push_back(
            {(interval.begin_s - chunk.due_s) * 1e3, (interval.end_s - chunk.due_s) * 1e3});
      }
    }
  }
  return timeline;
}

}  // namespace eagerpipe::bench
