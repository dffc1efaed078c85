#pragma once

#include "controller/layout.h"

namespace eagerpipe {

/// Gives each active partition its standbys, as far as its role has nodes for them.
///
/// A standby can become the primary, or take payloads in place of the backup, so it must not fail together with either:
/// it is on another host and, if the role has several zones, in a third zone. With two zones a partition has none,
/// because the loss of the zone with two holders would leave no quorum.
class StandbyPlanner {
 public:
  explicit StandbyPlanner(const RoleView& view);

  /// Whether update_standbys would change the partition.
  bool needs_update(const PartitionInfo& partition) const;
  /// Removes the standbys that have failed or are misplaced, and adds the missing ones. It copies no payload, so it
  /// needs no budget.
  void update_standbys(PartitionInfo& partition, const Layout& layout) const;
  /// Whether `node` holds nothing of the partition, and could take the place of its first standby.
  bool may_replace_standby(const PartitionInfo& partition, NodeId node) const;

 private:
  bool may_stand_by(const PartitionInfo& partition, NodeId node) const;
  bool may_join(const PartitionInfo& partition, NodeId node) const;
  /// Whether `node` reaches all of `holders`, and shares neither a host nor a zone with any.
  bool fits_holders(std::span<const Holder> holders, NodeId node) const;
  bool is_valid(const PartitionInfo& partition, const Holder& standby) const;
  bool lacks_standby(const PartitionInfo& partition) const;

  const RoleView& view_;
  bool has_several_zones_ = false;
  /// The eligible nodes. It is empty unless they are in three zones or, in a role with one zone, on three hosts.
  std::vector<NodeId> candidates_;
};

}  // namespace eagerpipe
