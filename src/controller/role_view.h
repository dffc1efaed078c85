#pragma once

#include <algorithm>
#include <cmath>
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
  /// It runs, but its disk fails, or its peers or routes cannot reach it. It is replaced as if it were down.
  bool is_impaired = false;
  /// It has recently failed or been slow, so it gets partitions only if no other node can take them.
  bool is_avoided = false;
  /// If it is slow, the most load that each of its shards keeps, in multiples of an equal share.
  double max_level = INFINITY;
  /// Of its slowest shard, over the last few seconds.
  Duration mean_delay{};
  /// For how long its next heartbeat has been overdue.
  Duration heartbeat_delay{};
  /// The stored map lists it as down.
  bool was_down = false;
  /// Why routes cannot pass through it; usually empty.
  std::string link_error;
};

inline bool is_complete(const Holder& holder) {
  return holder.state == HolderState::kComplete;
}

inline bool was_complete(const Holder& holder) {
  return holder.state != HolderState::kBackfilling;
}

/// The loads of a role's partitions, in multiples of their mean. All are 1 while `expected` is empty.
struct RoleLoad {
  double get_expected(size_t partition) const { return expected.empty() ? 1 : expected[partition]; }

  std::vector<double> expected;
  /// Much of the role's traffic has just ended or stalled, and the rest is no sample of it.
  bool is_falling = false;
};

inline const RoleLoad kUniformLoad;

/// The lower identifier is first.
using NodePair = std::pair<NodeId, NodeId>;

/// In an overload, the links with the most demand wait for seconds and handshakes time out. A new backup would only add
/// its backfill, so a fault within the role must last this long.
inline constexpr Duration kOverloadStallDelay = 15s;

/// The input of placement decisions for ingress or sink.
struct RoleView {
  std::string_view role;
  const std::vector<NodeInfo>& nodes;
  /// Indexed by NodeId.
  std::vector<NodeObservation> observations;
  const RoleLoad* load = &kUniformLoad;
  /// Those whose delay is an outlier at present, or whose streams fall behind. They get no further load.
  std::set<ShardId> congested_shards;
  /// Those that cannot replicate to each other. They share no partition.
  std::set<NodePair> stalled_pairs;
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
  /// Whether the map takes over the holders' handovers now. Clients know them already, so they share few map versions.
  bool adopts_planned_changes = true;
  /// Whether moves for load start and end now. In a large cluster they share those versions too.
  bool is_planning_round = true;
  /// Of the partitions that can wait for the replacement of a failed holder, this fraction gets it now.
  double due_repair_fraction = 1;

  /// The fraction of the reporting shards that limit their input for that cause.
  double compute_limiting_fraction(Overload overload) const {
    double shard_count = 0;
    double limiting_count = 0;
    visit_reports([&](ShardId /*shard*/, const LogReport& report) {
      ++shard_count;
      limiting_count += report.overload == overload ? 1 : 0;
    });
    return limiting_count / std::max(shard_count, 1.0);
  }

  bool has_reported_overload(Overload overload) const { return compute_limiting_fraction(overload) > 0; }

  /// Whether the role itself is short of capacity, by its delays or by admission.
  bool lacks_capacity() const { return is_overloaded || has_reported_overload(Overload::kIngress); }

  /// Whether `node` may get more partitions.
  bool is_eligible(NodeId node) const {
    return nodes[node].role == role && nodes[node].state == NodeState::kUp && !observations[node].is_impaired;
  }

  bool may_take_load(ShardId shard) const {
    return is_eligible(shard.node) && !observations[shard.node].is_avoided && !congested_shards.contains(shard);
  }

  /// The nodes of the role, in any state.
  std::vector<NodeId> list_nodes() const {
    std::vector<NodeId> ids;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (nodes[node].role == role) {
        ids.push_back(node);
      }
    }
    return ids;
  }

  /// At least 1, because it is a divisor.
  double count_eligible_shards() const {
    size_t count = 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      count += is_eligible(node) ? nodes[node].shards.size() : 0;
    }
    return static_cast<double>(std::max<size_t>(count, 1));
  }

  /// An empty one if the shard has not reported.
  const LogReport& get_report(ShardId shard) const {
    static const LogReport kEmptyReport;
    const std::span<const LogReport> reports = observations[shard.node].reports;
    return shard.index < reports.size() ? reports[shard.index] : kEmptyReport;
  }

  bool is_pair_stalled(NodeId first, NodeId second) const { return stalled_pairs.contains(std::minmax(first, second)); }

  /// Whether the process that the map lists as `holder` runs.
  bool is_live(const Holder& holder) const {
    const NodeInfo& node = nodes[holder.shard.node];
    return node.is_running() && node.incarnation == holder.incarnation;
  }

  bool is_healthy(const Holder& holder) const {
    return is_live(holder) && !observations[holder.shard.node].is_impaired;
  }

  bool can_follow(const Holder& follower, const Holder& primary) const {
    return is_healthy(follower) && !is_pair_stalled(primary.shard.node, follower.shard.node);
  }

  /// LogReport::used_fraction after `added_bytes` more; infinite without a report.
  double predict_used_fraction(ShardId shard, int64_t added_bytes) const {
    const LogReport& report = get_report(shard);
    return report.capacity_bytes == 0
               ? INFINITY
               : report.used_fraction + static_cast<double>(added_bytes) / static_cast<double>(report.capacity_bytes);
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
