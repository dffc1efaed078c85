#include "controller/standby_planner.h"

#include <algorithm>
#include <set>

namespace eagerpipe {

StandbyPlanner::StandbyPlanner(const RoleView& view) : view_(view) {
  std::set<std::string_view> zones;
  for (const NodeInfo& node : view.nodes) {
    if (node.role == view.role && node.state != NodeState::kRemoved) {
      zones.insert(node.zone);
    }
  }
  has_several_zones_ = zones.size() > 1;
  std::set<std::string_view> labels;
  size_t unlabeled_count = 0;
  for (size_t id = 0; id < view.nodes.size(); ++id) {
    if (view.is_eligible(id)) {
      candidates_.push_back(id);
      const std::string& label = has_several_zones_ ? view.nodes[id].zone : view.nodes[id].host;
      label.empty() ? void(++unlabeled_count) : void(labels.insert(label));
    }
  }
  if (labels.size() + unlabeled_count < 3) {
    candidates_.clear();
  }
}

bool StandbyPlanner::may_stand_by(const PartitionInfo& partition, NodeId node) const {
  return view_.is_eligible(node) && fits_holders(partition.holders, node);
}

bool StandbyPlanner::may_join(const PartitionInfo& partition, NodeId node) const {
  return may_stand_by(partition, node) && fits_holders(partition.standbys, node);
}

bool StandbyPlanner::may_replace_standby(const PartitionInfo& partition, NodeId node) const {
  return node != partition.standbys[0].shard.node && may_stand_by(partition, node) &&
         fits_holders(std::span(partition.standbys).subspan(1), node);
}

bool StandbyPlanner::fits_holders(std::span<const Holder> holders, NodeId node) const {
  return std::ranges::none_of(holders, [&](const Holder& holder) {
    return view_.is_same_host(holder.shard.node, node) || view_.is_pair_stalled(holder.shard.node, node) ||
           (has_several_zones_ && view_.is_same_zone(holder.shard.node, node));
  });
}

bool StandbyPlanner::is_valid(const PartitionInfo& partition, const Holder& standby) const {
  return view_.is_live(standby) && may_stand_by(partition, standby.shard.node);
}

/// The target of a planned move counts, because the move's end may free the best node for a standby.
bool StandbyPlanner::lacks_standby(const PartitionInfo& partition) const {
  return partition.holders.size() + partition.standbys.size() < view_.holder_count &&
         std::ranges::any_of(candidates_, [&](NodeId node) { return may_join(partition, node); });
}

bool StandbyPlanner::needs_update(const PartitionInfo& partition) const {
  return lacks_standby(partition) || partition.standbys.size() + 2 > view_.holder_count ||
         !std::ranges::all_of(partition.standbys, [&](const Holder& standby) { return is_valid(partition, standby); });
}

void StandbyPlanner::update_standbys(PartitionInfo& partition, const Layout& layout) const {
  Holders& standbys = partition.standbys;
  standbys.erase(std::remove_if(standbys.begin(), standbys.end(),
                                [&](const Holder& standby) { return !is_valid(partition, standby); }),
                 standbys.end());
  standbys.resize(std::min(standbys.size(), view_.holder_count - 2));
  while (lacks_standby(partition)) {
    const std::optional<ShardId> shard = layout.choose_standby(
        partition.holders[0].shard, [&](ShardId candidate) { return may_join(partition, candidate.node); });
    standbys.push_back(view_.make_holder(shard.value(), HolderState::kBackfilling));
  }
}

}  // namespace eagerpipe
