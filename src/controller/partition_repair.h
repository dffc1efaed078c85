// The rules that keep partitions served and safe (I5 to I7, I13). They are pure functions of the map and the reports,
// and return whether they changed `partitions`.
#pragma once

#include <string>

#include "controller/role_view.h"

namespace eagerpipe {

/// Gives each partition that never had holders its first ones, if the role has eligible nodes on two hosts.
bool assign_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions);

/// Applies the logs' reports, replaces failed holders, names the next primaries, and ends moves whose backfill has
/// ended.
bool repair_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions);

/// Raises `indexes` to what the primaries report, and forgets those that a recovery may give up.
void update_committed_indexes(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                              std::vector<uint64_t>& indexes);

struct AcceptedLoss {
  PartitionId partition = 0;
  /// What each listed node has left.
  std::string description;
};

/// The operator's override for each waiting or lost partition. Unless a copy turns out to be complete,
/// repair_partitions then starts a new history, with the intact entries of all running nodes. A partition that no
/// running node could continue is left out, because the first node to start would otherwise replace all of its copies.
std::vector<AcceptedLoss> accept_partition_losses(const RoleView& view, std::vector<PartitionInfo>& partitions);
/// Cancels the overrides that have not started a new history yet. They were given for other running nodes than
/// `view`'s.
bool withdraw_partition_losses(const RoleView& view, std::vector<PartitionInfo>& partitions);

/// Checks I13: a change unlists a copy only if two other running nodes are complete, or a loss was accepted.
void check_copies_retained(const std::vector<NodeInfo>& nodes, const PartitionInfo& before, const PartitionInfo& after);

}  // namespace eagerpipe
