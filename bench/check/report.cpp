#include "bench/check/report.h"

#include <fmt/format.h>

#include "bench/check/healthy_sites.h"
#include "bench/check/node_metrics.h"
#include "bench/check/series.h"
#include "bench/check/tail_report.h"
#include "bench/load/run_in_parallel.h"

namespace eagerpipe::bench {
namespace {

constexpr double kMaxSchedulingDelayMs = 10;
constexpr size_t kMetricThreadCount = 8;
constexpr size_t kMaxStreamErrorCount = 10;

Report evaluate_criterion(const RunAnalysis& run, const Criterion& criterion) {
  Report entry = {{"metric", criterion.metric}};
  if (!criterion.group.empty()) {
    entry["group"] = criterion.group;
  }
  if (criterion.interval_s) {
    entry["interval_s"] = {to_json(criterion.interval_s->begin), to_json(criterion.interval_s->end)};
  }
  for (const auto& [key, limit] : {std::pair("min", criterion.min), std::pair("max", criterion.max)}) {
    if (limit) {
      entry[key] = to_json(limit);
    }
  }
  if (!criterion.basis.empty()) {
    entry["basis"] = criterion.basis;
  }
  const MetricValue value = compute_metric(criterion.metric, {run, criterion.group, criterion.interval_s});
  entry["value"] = to_json(value);
  entry["has_samples"] = value.has_value();
  entry["passed"] =
      value && *value >= criterion.min.value_or(-kInfinity) && *value <= criterion.max.value_or(kInfinity);
  return entry;
}

Report compute_metrics(const RunAnalysis& run, const std::string& group) {
  const std::vector<std::string_view> names = list_metric_names();
  std::vector<MetricValue> values(names.size());
  run_in_parallel(names.size(), kMetricThreadCount, [&](size_t index, size_t) {
    values[index] = compute_metric(names[index], {run, group, std::nullopt});
  });
  Report metrics;
  for (size_t index = 0; index < names.size(); ++index) {
    metrics[std::string(names[index])] = to_json(values[index]);
  }
  return metrics;
}

Report describe_generator(const RunAnalysis& run) {
  const Selection selection(run, "", std::nullopt);
  std::vector<double> delays_ms;
  selection.visit_chunks(
      [&](const ChunkRecord& chunk, double) { delays_ms.push_back(chunk.scheduling_delay_10us / 1e2); });
  const double cores = run.history.generator_cpu_s / (run.scenario.duration_s - run.scenario.warmup_s);
  const double delivered_gb_s = compute_metric("delivered_mbit_s", selection).value_or(0) / 8e3;
  return {{"chunk_count", delays_ms.size()},
          {"p99_scheduling_delay_ms", to_json(compute_percentile(delays_ms, 0.99))},
          {"cores", to_json(cores)},
          {"core_seconds_per_gb", to_json(cores / delivered_gb_s)}};
}

Report compute_cores_by_role(const RunAnalysis& run) {
  const Range interval_s{run.scenario.warmup_s, std::min(run.scenario.duration_s, run.history.end_s)};
  std::map<std::string, double> cores;
  for (const NodeRecord& node : run.history.nodes) {
    cores[node.role] += compute_cpu_s(node, interval_s) / interval_s.get_length();
  }
  return cores;
}

/// What one node of each role uses between the warm-up and the end of the load.
Report describe_roles(const RunAnalysis& run) {
  struct Usage {
    double node_count = 0;
    double max_cores = 0;
    uint64_t max_resident_bytes = 0;
    uint64_t max_connection_count = 0;
    /// Sent and received, summed over the nodes.
    std::array<double, 2> mbit_s{};
  };
  const Range interval_s{run.scenario.warmup_s, std::min(run.scenario.duration_s, run.history.end_s)};
  std::map<std::string, Usage> usages;
  for (const NodeRecord& node : run.history.nodes) {
    Usage& usage = usages[node.role];
    ++usage.node_count;
    usage.max_cores = std::max(usage.max_cores, compute_cpu_s(node, interval_s) / interval_s.get_length());
    for (const NodeSample& sample : node.samples) {
      usage.max_resident_bytes = std::max(usage.max_resident_bytes, sample.peak_resident_bytes);
      usage.max_connection_count = std::max(usage.max_connection_count, sample.connection_count);
    }
    const NodeSample* previous = nullptr;
    for (const NodeSample& sample : node.samples) {
      if (!sample.has_status) {
        continue;
      }
      if (previous != nullptr && previous->pid == sample.pid && interval_s.contains(sample.time_s)) {
        for (size_t index = 0; index < sample.port_bytes.size(); ++index) {
          usage.mbit_s[index % 2] +=
              (sample.port_bytes[index] - previous->port_bytes[index]) * 8e-6 / interval_s.get_length();
        }
      }
      previous = &sample;
    }
  }
  Report roles = Report::object();
  for (const auto& [role, usage] : usages) {
    roles[role] = {{"max_cores", to_json(usage.max_cores)},
                   {"max_resident_bytes", usage.max_resident_bytes},
                   {"max_connection_count", usage.max_connection_count},
                   {"mean_sent_mbit_s", to_json(usage.mbit_s[0] / usage.node_count)},
                   {"mean_received_mbit_s", to_json(usage.mbit_s[1] / usage.node_count)}};
  }
  return roles;
}

Report describe_machines(const History& history) {
  Report machines = Report::array();
  for (const MachineRecord& machine : history.machines) {
    machines.push_back({{"host", machine.host},
                        {"tcp_mbit_s", to_json(machine.tcp_mbit_s)},
                        {"synced_write_mb_s", to_json(machine.synced_write_mb_s)}});
  }
  return machines;
}

/// By node: the mean number of cores that the hypervisor withheld from its machine.
Report compute_steal_cores(const History& history) {
  Report cores = Report::object();
  for (const NodeRecord& node : history.nodes) {
    if (node.samples.size() > 1) {
      const NodeSample& first = node.samples.front();
      const NodeSample& last = node.samples.back();
      cores[node.name] = to_json((last.steal_s - first.steal_s) / (last.time_s - first.time_s));
    }
  }
  return cores;
}

Report describe_traffic(const History& history) {
  const auto divide = [&](uint64_t TrafficCounters::*counter, uint64_t TrafficCounters::*base, double unit = 1) {
    return to_json(unit * (history.traffic.*counter - history.warmup_traffic.*counter) /
                   (history.traffic.*base - history.warmup_traffic.*base));
  };
  using Counters = TrafficCounters;
  if (history.traffic.byte_count == 0) {
    return nullptr;
  }
  return {{"packets_per_gbit", divide(&Counters::packet_count, &Counters::byte_count, 1e9 / 8)},
          {"flows_per_gbit", divide(&Counters::flow_count, &Counters::byte_count, 1e9 / 8)},
          {"dns_fraction", divide(&Counters::dns_flow_count, &Counters::flow_count)},
          {"tls_fraction", divide(&Counters::tls_flow_count, &Counters::flow_count)},
          {"http_fraction", divide(&Counters::http_flow_count, &Counters::flow_count)},
          {"quic_fraction", divide(&Counters::quic_flow_count, &Counters::flow_count)},
          {"ipv6_fraction", divide(&Counters::ipv6_flow_count, &Counters::flow_count)},
          {"disordered_fraction", divide(&Counters::disordered_segment_count, &Counters::tcp_segment_count)}};
}

/// The intervals after `start_s` in which some partition lacked a second complete copy, for whatever reason.
Report list_replication_gaps(const History& history, double start_s) {
  auto gaps = Report::array();
  for (const ReplicationChange& change : history.replication_changes) {
    if (!change.is_fully_replicated && change.time_s >= start_s) {
      gaps.push_back({change.time_s, nullptr});
    } else if (change.is_fully_replicated && !gaps.empty()) {
      gaps.back()[1] = change.time_s;
    }
  }
  return gaps;
}

Report describe_faults(const RunAnalysis& run) {
  Report faults = Report::array();
  // Those that no fault so far has affected.
  std::vector<uint32_t> spared_streams;
  for (size_t index = 0; index < run.history.faults.size(); ++index) {
    const FaultRecord& record = run.history.faults[index];
    if (index == 0) {
      spared_streams = record.unaffected_streams;
    }
    std::erase_if(spared_streams,
                  [&](uint32_t stream) { return !std::ranges::binary_search(record.unaffected_streams, stream); });
    faults.push_back({{"action", get_action_name(run.scenario.faults[index].action)},
                      {"at_s", to_json(run.scenario.faults[index].interval_s.begin)},
                      {"applied_s", to_json(record.applied_s)},
                      {"target_nodes", record.target_nodes},
                      {"unaffected_stream_count", record.unaffected_streams.size()},
                      {"spared_stream_count", spared_streams.size()},
                      {"time_to_full_replication_s", to_json(compute_time_to_full_replication_s(run, index))},
                      {"replication_gaps_s", list_replication_gaps(run.history, record.applied_s)}});
  }
  return faults;
}

/// The first streams that ingress ended, or that still lack an acknowledgment or a result.
Report list_stream_errors(const RunAnalysis& run) {
  Report errors = Report::object();
  for (const StreamRecord& stream : run.history.streams) {
    const std::vector<double>& delivered_s = run.delivered_s[stream.index];
    const size_t sequence = std::ranges::find(delivered_s, kInfinity) - delivered_s.begin();
    if (errors.size() == kMaxStreamErrorCount) {
      break;
    }
    if (!stream.error.empty()) {
      errors[stream.name] = stream.error;
    } else if (sequence < stream.chunks.size() && stream.chunks[sequence].accepted_s != kInfinity) {
      errors[stream.name] =
          fmt::format("chunk {}, due at {:.2f} s, has no result", sequence, stream.chunks[sequence].due_s);
    }
  }
  return errors;
}

}  // namespace

Report create_report(const History& history) {
  const RunAnalysis run(history);
  const Report generator = describe_generator(run);
  std::vector<std::string> invalid_reasons = history.errors;
  if (const Report& delay_ms = generator["p99_scheduling_delay_ms"]; delay_ms > kMaxSchedulingDelayMs) {
    invalid_reasons.push_back(fmt::format("the load generator's p99 scheduling delay is {} ms; the limit is {} ms",
                                          delay_ms.dump(), kMaxSchedulingDelayMs));
  }
  bool has_passed = invalid_reasons.empty();
  Report criteria = Report::array();
  for (const Criterion& criterion : run.scenario.criteria) {
    criteria.push_back(evaluate_criterion(run, criterion));
    has_passed &= criteria.back()["passed"].get<bool>();
  }
  Report metrics = compute_metrics(run, "");
  // These fail a run whatever its criteria are.
  std::vector<std::string> failure_reasons;
  for (const char* metric : {"lost_chunk_count", "late_chunk_count"}) {
    if (metrics[metric] > 0) {
      failure_reasons.push_back(fmt::format("{} is {}", metric, metrics[metric].dump()));
    }
  }
  if (metrics["unfinished_chunk_count"] > 0) {
    failure_reasons.push_back(
        fmt::format("the run is unfinished: ingress still holds {} of the chunks without a result",
                    metrics["unfinished_chunk_count"].dump()));
  }
  if (failure_reasons.empty() && history.drain_timeout_s != kInfinity) {
    failure_reasons.emplace_back("chunks were in flight after drain_timeout_s");
  }
  has_passed &= failure_reasons.empty();
  metrics["generator_core_seconds_per_gb"] = generator["core_seconds_per_gb"];
  for (const std::string& group : run.scenario.list_groups()) {
    metrics["groups"][group] = compute_metrics(run, group);
  }
  return {{"name", run.scenario.name},
          {"passed", has_passed},
          {"invalid_reasons", invalid_reasons},
          {"failure_reasons", failure_reasons},
          {"storage", run.scenario.uses_tmpfs ? "tmpfs" : "disk"},
          {"tls", history.is_tls_enabled},
          {"settings", history.settings},
          {"remote_host_count", history.remote_host_count},
          {"clock_error_ms", to_json(history.clock_error_s * 1e3)},
          {"startup_s", to_json(history.startup_s)},
          {"offered_mbit_s", to_json(history.offered_mbit_s)},
          {"criteria", criteria},
          {"metrics", metrics},
          {"tails", describe_tails(run)},
          {"faults", describe_faults(run)},
          {"stream_errors", list_stream_errors(run)},
          {"cores", compute_cores_by_role(run)},
          {"roles", describe_roles(run)},
          {"machines", describe_machines(history)},
          {"steal_cores", compute_steal_cores(history)},
          {"healthy_sites", describe_healthy_sites(run)},
          {"generator", generator},
          {"traffic", describe_traffic(history)},
          {"chunk_timeline", create_chunk_timeline(run)},
          {"series", create_series(run)}};
}

int get_exit_status(const Report& report) {
  if (!report["invalid_reasons"].empty()) {
    return 2;
  }
  return report["passed"].get<bool>() ? 0 : 1;
}

}  // namespace eagerpipe::bench
