#include "bench/check/node_metrics.h"

#include <algorithm>

#include "bench/check/intervals.h"
#include "routing/cluster_map.h"

namespace eagerpipe::bench {
namespace {

constexpr double kPortWindowS = 5;
constexpr double kMinBalancedUtilization = 0.1;

/// Null for etcd.
const RoleSpec* find_role(const Scenario& scenario, const NodeRecord& node) {
  const auto role = scenario.cluster.roles.find(node.role);
  return role == scenario.cluster.roles.end() ? nullptr : &role->second;
}

/// Calls `visit(node, sample, buffer_limit_bytes)` for each sample of an eagerpipe process in the interval.
template <class Visitor>
void visit_samples(const Selection& selection, Visitor visit) {
  for (const NodeRecord& node : selection.get_run().history.nodes) {
    const RoleSpec* role = find_role(selection.get_run().scenario, node);
    for (const NodeSample& sample : node.samples) {
      if (role != nullptr && selection.get_interval_s().contains(sample.time_s)) {
        visit(node, sample, role->transfer_buffer_limit_bytes);
      }
    }
  }
}

double interpolate_cpu_s(const NodeRecord& node, double time_s) {
  const auto after = std::ranges::lower_bound(node.samples, time_s, {}, &NodeSample::time_s);
  if (after == node.samples.begin() || after == node.samples.end()) {
    return after == node.samples.end() ? node.samples.back().cpu_s : after->cpu_s;
  }
  const NodeSample& before = *std::prev(after);
  return std::lerp(before.cpu_s, after->cpu_s, (time_s - before.time_s) / (after->time_s - before.time_s));
}

/// The mean over `window_s` of the factor by which `set_port_rate` faults change a port's rate.
double compute_mean_rate_factor(const RunAnalysis& run, const NodeRecord& node, size_t port_index, Range window_s) {
  std::vector<const Fault*> faults;
  std::vector<double> changes_s = {window_s.begin, window_s.end};
  for (size_t index = 0; index < run.history.faults.size(); ++index) {
    const Fault& fault = run.scenario.faults[index];
    if (fault.action == FaultAction::kSetPortRate && fault.port_index.value_or(port_index) == port_index &&
        std::ranges::count(run.history.faults[index].target_nodes, node.name) > 0) {
      faults.push_back(&fault);
      changes_s.push_back(std::clamp(fault.interval_s.begin, window_s.begin, window_s.end));
      changes_s.push_back(std::clamp(fault.interval_s.end, window_s.begin, window_s.end));
    }
  }
  std::ranges::sort(changes_s);
  double sum = 0;
  for (size_t index = 1; index < changes_s.size(); ++index) {
    double term = changes_s[index] - changes_s[index - 1];
    for (const Fault* fault : faults) {
      term *= fault->interval_s.contains(changes_s[index - 1]) ? fault->factor : 1;
    }
    sum += term;
  }
  return sum / window_s.get_length();
}

/// The part of each port's utilization that is due to the bytes of `node`.
std::vector<MetricValue> compute_own_port_utilizations(const RunAnalysis& run, const NodeRecord& node, Range window_s) {
  const NodeSample* first = node.find_status(window_s.begin);
  const NodeSample* last = node.find_status(window_s.end);
  if (first == nullptr || last == nullptr || first->pid != last->pid) {
    return {};
  }
  const Range sampled_s{first->time_s, last->time_s};
  const std::vector<double>& rates_mbit_s = find_role(run.scenario, node)->port_rates_mbit_s;
  std::vector<MetricValue> utilizations(
      std::min({first->port_bytes.size(), last->port_bytes.size(), 2 * rates_mbit_s.size()}));
  for (size_t index = 0; index < utilizations.size(); ++index) {
    const double capacity_mbit =
        rates_mbit_s[index / 2] * compute_mean_rate_factor(run, node, index / 2, sampled_s) * sampled_s.get_length();
    if (capacity_mbit > 0) {
      utilizations[index] = (last->port_bytes[index] - first->port_bytes[index]) * 8 / 1e6 / capacity_mbit;
    }
  }
  return utilizations;
}

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / values.size();
}

/// Whether a utilization is that of one port, or the mean of a node's ports.
enum class Unit : uint8_t { kPort, kNode };

/// Calls `visit(role, utilizations)` for each window, role and direction that has ports with a rate.
template <class Visitor>
void visit_port_groups(const Selection& selection, Unit unit, Visitor visit) {
  const Range interval_s = selection.get_load_interval_s();
  const double length_s = std::clamp(std::floor(interval_s.end) - std::ceil(interval_s.begin), 1.0, kPortWindowS);
  for (const Range& window_s : list_windows(std::ceil(interval_s.begin), length_s, interval_s)) {
    std::map<std::pair<std::string_view, size_t>, std::vector<double>> groups;
    for (const NodeRecord& node : selection.get_run().history.nodes) {
      const std::vector<MetricValue> utilizations = compute_port_utilizations(selection.get_run(), node, window_s);
      for (size_t direction = 0; direction < 2; ++direction) {
        std::vector<double> values;
        for (size_t index = direction; index < utilizations.size(); index += 2) {
          if (utilizations[index]) {
            values.push_back(*utilizations[index]);
          }
        }
        if (unit == Unit::kNode && !values.empty()) {
          values = {compute_mean(values)};
        }
        for (const double value : values) {
          groups[{node.role, direction}].push_back(value);
        }
      }
    }
    for (const auto& [key, utilizations] : groups) {
      visit(key.first, utilizations);
    }
  }
}

/// The ratio of each utilization to the mean of its role and direction, for ingress and the stages.
std::vector<double> list_shares(const Selection& selection, Unit unit) {
  std::vector<double> shares;
  visit_port_groups(selection, unit, [&](std::string_view role, const std::vector<double>& utilizations) {
    const double mean = compute_mean(utilizations);
    if (role != kSinkRole && role != kControllerRole && mean >= kMinBalancedUtilization) {
      std::ranges::transform(utilizations, std::back_inserter(shares), [&](double value) { return value / mean; });
    }
  });
  return shares;
}

/// The increase of `counter` within the interval, summed over the nodes and their restarts.
MetricValue sum_increases(const Selection& selection, uint64_t NodeSample::*counter) {
  MetricValue count;
  for (const NodeRecord& node : selection.get_run().history.nodes) {
    const NodeSample* previous = nullptr;
    for (const NodeSample& sample : node.samples) {
      if (!sample.has_status) {
        continue;
      }
      if (selection.get_interval_s().contains(sample.time_s)) {
        const bool has_restarted = previous == nullptr || previous->pid != sample.pid;
        count = count.value_or(0) + sample.*counter - (has_restarted ? 0 : previous->*counter);
      }
      previous = &sample;
    }
  }
  return count;
}

}  // namespace

MetricValue count_buffer_limit_violations(const Selection& selection) {
  std::map<const NodeRecord*, bool> has_exceeded;
  visit_samples(selection, [&](const NodeRecord& node, const NodeSample& sample, uint64_t limit_bytes) {
    if (sample.has_status) {
      has_exceeded[&node] |= sample.buffer_peak_bytes > limit_bytes;
    }
  });
  return has_exceeded.empty() ? MetricValue()
                              : std::ranges::count_if(has_exceeded, [](const auto& entry) { return entry.second; });
}

MetricValue compute_max_memory_excess_bytes(const Selection& selection) {
  MetricValue maximum;
  visit_samples(selection, [&](const NodeRecord& /*node*/, const NodeSample& sample, uint64_t limit_bytes) {
    raise_to(maximum, static_cast<double>(sample.peak_resident_bytes + sample.socket_queue_bytes) - limit_bytes);
  });
  return maximum;
}

MetricValue count_unplanned_exits(const Selection& selection) {
  MetricValue count;
  for (const NodeRecord& node : selection.get_run().history.nodes) {
    count = count.value_or(0) + std::ranges::count_if(node.unplanned_exits_s, [&](double time_s) {
              return selection.get_interval_s().contains(std::max(time_s, 0.0));
            });
  }
  return count;
}

std::vector<MetricValue> compute_port_utilizations(const RunAnalysis& run, const NodeRecord& node, Range window_s) {
  const std::vector<std::string> names = run.scenario.cluster.list_host_nodes(node.name);
  if (names.front() != node.name) {
    return {};
  }
  std::vector<MetricValue> utilizations = compute_own_port_utilizations(run, node, window_s);
  for (const std::string& name : std::span(names).subspan(1)) {
    if (const auto other = std::ranges::find(run.history.nodes, name, &NodeRecord::name);
        other != run.history.nodes.end()) {
      const std::vector<MetricValue> addends = compute_own_port_utilizations(run, *other, window_s);
      for (size_t index = 0; index < std::min(utilizations.size(), addends.size()); ++index) {
        utilizations[index] = addends[index] ? utilizations[index].value_or(0) + *addends[index] : utilizations[index];
      }
    }
  }
  return utilizations;
}

MetricValue compute_max_port_utilization(const Selection& selection) {
  MetricValue maximum;
  visit_port_groups(selection, Unit::kPort, [&](std::string_view /*role*/, const std::vector<double>& utilizations) {
    raise_to(maximum, std::ranges::max(utilizations));
  });
  return maximum;
}

MetricValue compute_max_port_imbalance(const Selection& selection) {
  const std::vector<double> shares = list_shares(selection, Unit::kPort);
  return shares.empty() ? MetricValue() : std::ranges::max(shares);
}

MetricValue compute_max_node_imbalance(const Selection& selection) {
  const std::vector<double> shares = list_shares(selection, Unit::kNode);
  return shares.empty() ? MetricValue() : std::ranges::max(shares);
}

MetricValue compute_min_node_share(const Selection& selection) {
  const std::vector<double> shares = list_shares(selection, Unit::kNode);
  return shares.empty() ? MetricValue() : std::ranges::min(shares);
}

MetricValue count_partition_moves(const Selection& selection) {
  double count = 0;
  for (const PartitionChange& change : selection.get_run().history.partition_changes) {
    count += selection.get_interval_s().contains(change.time_s) ? change.partition_count : 0;
  }
  return count;
}

MetricValue compute_map_versions_per_s(const Selection& selection) {
  const Range interval_s = selection.get_load_interval_s();
  const auto count =
      std::ranges::count_if(selection.get_run().history.partition_changes,
                            [&](const PartitionChange& change) { return interval_s.contains(change.time_s); });
  return interval_s.get_length() > 0 ? static_cast<double>(count) / interval_s.get_length() : MetricValue();
}

MetricValue count_stream_moves(const Selection& selection) {
  return sum_increases(selection, &NodeSample::stream_move_count);
}

MetricValue count_handovers(const Selection& selection) {
  return sum_increases(selection, &NodeSample::handover_count);
}

MetricValue count_takeovers(const Selection& selection) {
  return sum_increases(selection, &NodeSample::takeover_count);
}

double compute_time_to_full_replication_s(const RunAnalysis& run, size_t fault_index) {
  Range period_s{run.scenario.faults[fault_index].interval_s.begin, kInfinity};
  for (const Fault& fault : run.scenario.faults) {
    period_s.end =
        fault.interval_s.begin > period_s.begin ? std::min(period_s.end, fault.interval_s.begin) : period_s.end;
  }
  double time_s = 0;
  for (const ReplicationChange& change : run.history.replication_changes) {
    // A degradation that starts within the period counts until it ends.
    if (change.time_s < period_s.end || time_s == kInfinity) {
      time_s = change.is_fully_replicated ? std::max(0.0, change.time_s - period_s.begin) : kInfinity;
    }
  }
  return time_s;
}

MetricValue compute_max_time_to_full_replication_s(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  MetricValue maximum;
  for (size_t index = 0; index < run.scenario.faults.size(); ++index) {
    if (selection.get_interval_s().contains(run.scenario.faults[index].interval_s.begin)) {
      raise_to(maximum, compute_time_to_full_replication_s(run, index));
    }
  }
  return maximum;
}

MetricValue compute_no_compute_fraction(const Selection& selection) {
  const RunAnalysis& run = selection.get_run();
  std::map<const ChunkRecord*, std::vector<Range>> computations;
  for (const NodeRecord& node : run.history.nodes) {
    for (const ComputeInterval& interval : node.compute_intervals) {
      computations[run.find_chunk(interval.stream_index, interval.sequence)].push_back(
          {interval.begin_s, interval.end_s});
    }
  }
  if (computations.empty()) {
    return std::nullopt;
  }
  double idle_s = 0;
  double latency_s = 0;
  selection.visit_chunks([&](const ChunkRecord& chunk, double delivered_s) {
    const Range lifetime_s{chunk.due_s, std::min(delivered_s, run.history.end_s)};
    idle_s += measure_outside(lifetime_s, merge_intervals(computations[&chunk]));
    latency_s += lifetime_s.get_length();
  });
  return latency_s > 0 ? idle_s / latency_s : MetricValue();
}

double compute_cpu_s(const NodeRecord& node, Range interval_s) {
  return node.samples.empty() ? 0 : interpolate_cpu_s(node, interval_s.end) - interpolate_cpu_s(node, interval_s.begin);
}

}  // namespace eagerpipe::bench
