#pragma once

#include <algorithm>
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
  /// It has returned from a failure, and may be flapping.
  bool is_held_down = false;
  /// The partitions are assigned, and none lists it.
  bool has_no_copies = false;
  /// As Membership::is_intermittent. It counts as a backlog of the ports, of which the reports show only the better
  /// times.
  bool is_intermittent = false;
  /// As Membership::Member::probe_errors.
  std::span<const std::string> probe_errors;
  /// It is impaired only because its role cannot serve there, so it may follow until its copies have moved.
  bool still_replicates = false;
};

inline bool is_complete(const Holder& holder) {
  return holder.state == HolderState::kComplete;
}

inline bool was_complete(const Holder& holder) {
  return holder.state != HolderState::kBackfilling;
}

/// The input of placement decisions for ingress or sink.
struct RoleView {
  std::string_view role;
  const std::vector<NodeInfo>& nodes;
  /// Indexed by NodeId.
  std::vector<NodeObservation> observations;

  /// Whether `node` may get more partitions.
  bool is_eligible(NodeId node) const {
    return nodes[node].role == role && nodes[node].state == NodeState::kUp && !observations[node].is_impaired &&
           !observations[node].is_held_down;
  }

  size_t count_eligible_shards() const {
    size_t count = 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      count += is_eligible(node) ? nodes[node].shards.size() : 0;
    }
    return count;
  }

  /// Whether the process that the map lists as `holder` runs.
  bool is_live(const Holder& holder) const {
    const NodeInfo& node = nodes[holder.shard.node];
    return node.is_running() && node.incarnation == holder.incarnation;
  }

  bool is_healthy(const Holder& holder) const {
    return is_live(holder) && !observations[holder.shard.node].is_impaired;
  }

  /// Whether the log of `node` waits for its disk or ports.
  bool has_backlog(NodeId node) const {
    return observations[node].is_intermittent ||
           std::ranges::any_of(observations[node].reports, [](const LogReport& report) {
             return report.disk_load.has_backlog || report.port_load.has_backlog;
           });
  }

  /// As LogReport::used_fraction; 0 without a report.
  double get_used_fraction(ShardId shard) const {
    const std::span<const LogReport> reports = observations[shard.node].reports;
    return shard.index < reports.size() ? reports[shard.index].used_fraction : 0;
  }

  bool is_same_zone(NodeId first, NodeId second) const {
    return !nodes[first].zone.empty() && nodes[first].zone == nodes[second].zone;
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
