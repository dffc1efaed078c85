#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "replication/log_report.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// What the leader knows about a running node beyond the map.
struct NodeObservation {
  /// One per shard, from the incarnation that the map lists.
  std::span<const LogReport> reports;
  /// It has answered since the latest failure in its role, so it did not fail together with that node.
  bool is_confirmed = false;
  /// It runs, but its disk fails or its peers cannot replicate to it, or it has yet to show otherwise.
  bool is_impaired = false;
  /// The partitions are assigned, and none lists it.
  bool has_no_copies = false;
  /// For how long its next heartbeat has been overdue.
  Duration heartbeat_delay{};
  /// Of each of its shards: above 0, and at most 1.
  double weight = 1;
  /// It is impaired only because its role cannot serve there, so it may follow until its copies have moved.
  bool still_replicates = false;
  /// Why routes cannot pass through it; usually empty.
  std::string link_error;
  /// A sink that cannot reach it cannot reach others either, which explains its LogReport::role_error.
  bool has_cut_off_peer = false;
  /// A holder of the other role to which its path is very slow or down.
  NodeId slow_peer = kNoNode;
};

inline bool is_complete(const Holder& holder) {
  return holder.state == HolderState::kComplete;
}

inline bool was_complete(const Holder& holder) {
  return holder.state != HolderState::kBackfilling;
}

/// The loads of a role's partitions, in multiples of their mean. All are 1 while the vectors are empty.
struct RoleLoad {
  double get_expected(size_t partition) const { return expected.empty() ? 1 : expected[partition]; }
  double get_recent(size_t partition) const { return recent.empty() ? 1 : recent[partition]; }

  /// What placement plans with.
  std::vector<double> expected;
  /// What the primaries have served in about the last second.
  std::vector<double> recent;
  /// The load of a partition without traffic. It is near 1 in a nearly idle role, and near 0 otherwise.
  double idle_load = 0;
  /// The payload rate of a load of 1.
  double partition_bytes_per_s = 0;
};

inline const RoleLoad kUniformLoad;

/// The lower identifier is first.
using NodePair = std::pair<NodeId, NodeId>;

/// Of the path between two nodes. The partitions of a slow pair get other backups by planned moves; a stalled pair
/// could not commit during those, so its followers are retired.
enum class PairState : uint8_t { kHealthy, kSlow, kStalled };

/// The input of placement decisions for ingress or sink.
struct RoleView {
  std::string_view role;
  const std::vector<NodeInfo>& nodes;
  /// Indexed by NodeId.
  std::vector<NodeObservation> observations;
  const RoleLoad* load = &kUniformLoad;
  /// Those whose delay is an outlier at present, or whose streams fall behind. They get no further load.
  std::set<ShardId> congested_shards;
  std::map<NodePair, PairState> slow_pairs;
  /// Even the better shards have a standing delay.
  bool is_overloaded = false;
  /// The PartitionInfo::index_offset of a partition that starts from its disks now.
  uint64_t index_offset = 0;
  /// Admission has recently limited the input for lack of a stage's or the sink's capacity.
  bool is_downstream_overloaded = false;
  /// By partition, the highest that a primary has reported to this leader. It may be empty.
  std::span<const uint64_t> committed_indexes;
  /// As LogReport::backlogged_partitions, of all ingress shards. It may have invalid identifiers.
  std::set<PartitionId> backlogged_partitions;
  /// As ControllerSettings::holder_count.
  size_t holder_count = 3;
  /// The partitions have standbys, so their holders avoid a slow one by themselves.
  bool has_standbys = false;
  /// Whether the map takes over the holders' handovers now. Clients know them already, so they share few map versions.
  bool adopts_planned_changes = true;
  /// Whether moves for load start and end now. In a large cluster they share those versions too.
  bool is_planning_round = true;

  bool has_reported_overload(Overload overload) const {
    return std::ranges::any_of(observations, [overload](const NodeObservation& observation) {
      return std::ranges::count(observation.reports, overload, &LogReport::overload) > 0;
    });
  }

  /// Whether the role itself is short of capacity, by its delays or by admission.
  bool lacks_capacity() const { return is_overloaded || has_reported_overload(Overload::kIngress); }

  /// Whether `node` may get more partitions.
  bool is_eligible(NodeId node) const {
    return nodes[node].role == role && nodes[node].state == NodeState::kUp && !observations[node].is_impaired;
  }

  double get_weight(ShardId shard) const { return observations[shard.node].weight; }

  bool is_slow(ShardId shard) const { return get_weight(shard) < 1 || congested_shards.contains(shard); }

  /// As LogReport::cpu_utilization; 0 without a report.
  double get_cpu_utilization(ShardId shard) const {
    const std::span<const LogReport> reports = observations[shard.node].reports;
    return shard.index < reports.size() ? reports[shard.index].cpu_utilization : 0;
  }

  /// Over the eligible shards; 1 if there is none, because it is a divisor.
  double sum_weights() const {
    double sum = 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      sum += is_eligible(node) ? observations[node].weight * static_cast<double>(nodes[node].shards.size()) : 0;
    }
    return sum > 0 ? sum : 1;
  }

  PairState get_pair_state(NodeId first, NodeId second) const {
    const auto pair = slow_pairs.find(std::minmax(first, second));
    return pair == slow_pairs.end() ? PairState::kHealthy : pair->second;
  }

  /// Whether the process that the map lists as `holder` runs.
  bool is_live(const Holder& holder) const {
    const NodeInfo& node = nodes[holder.shard.node];
    return node.is_running() && node.incarnation == holder.incarnation;
  }

  bool is_healthy(const Holder& holder) const {
    return is_live(holder) && !observations[holder.shard.node].is_impaired;
  }

  bool can_follow(const Holder& follower, const Holder& primary) const {
    return is_healthy(follower) && get_pair_state(primary.shard.node, follower.shard.node) != PairState::kStalled;
  }

  /// As LogReport::used_fraction; 0 without a report.
  double get_used_fraction(ShardId shard) const {
    const std::span<const LogReport> reports = observations[shard.node].reports;
    return shard.index < reports.size() ? reports[shard.index].used_fraction : 0;
  }

  /// The same after `added_bytes` more; infinite without a report.
  double predict_used_fraction(ShardId shard, int64_t added_bytes) const {
    const std::span<const LogReport> reports = observations[shard.node].reports;
    if (shard.index >= reports.size() || reports[shard.index].capacity_bytes == 0) {
      return std::numeric_limits<double>::infinity();
    }
    const LogReport& report = reports[shard.index];
    return report.used_fraction + static_cast<double>(added_bytes) / static_cast<double>(report.capacity_bytes);
  }

  /// The sizes of the partitions that have a full holder.
  std::map<PartitionId, int64_t> collect_blocked_sizes() const {
    std::map<PartitionId, int64_t> sizes;
    visit_reports([&](ShardId /*primary*/, const LogReport& report) {
      for (const PartitionSize& size : report.blocked_partitions) {
        sizes[size.partition] = static_cast<int64_t>(size.used_bytes);
      }
    });
    return sizes;
  }

  bool is_same_zone(NodeId first, NodeId second) const {
    return !nodes[first].zone.empty() && nodes[first].zone == nodes[second].zone;
  }

  bool is_same_host(NodeId first, NodeId second) const {
    return first == second || nodes[first].shares_host_with(nodes[second]);
  }

  Holder make_holder(ShardId shard, HolderState state) const { return {shard, nodes[shard.node].incarnation, state}; }

  /// Calls `visitor(ShardId, const LogReport&)` for each shard that has reported.
  template <class Visitor>
  void visit_reports(Visitor visitor) const {
    for (size_t node = 0; node < observations.size(); ++node) {
      for (size_t index = 0; index < observations[node].reports.size(); ++index) {
        visitor(ShardId{static_cast<NodeId>(node), static_cast<uint16_t>(index)}, observations[node].reports[index]);
      }
    }
  }
};

}  // namespace eagerpipe
