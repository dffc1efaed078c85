// Planned moves. Their whole state is in the map, so a new leader continues them: a move appends a third holder, and
// repair_partitions drops the second once the third is complete. A primary moves by swapping with its backup.
#pragma once

#include "controller/load_tracker.h"

namespace eagerpipe {

/// Whether the partition is at rest with two healthy, complete copies, and so may move.
bool is_stable(const RoleView& view, const PartitionInfo& partition);
void swap_holders(PartitionInfo& partition);
void start_backup_move(const RoleView& view, PartitionInfo& partition, ShardId target);

/// Starts a bounded number of moves: off draining nodes, into separate zones, and towards equal partition counts. It
/// moves no heavy partition for the sake of counts. Returns whether it changed `partitions`.
bool balance_partition_counts(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions);

/// Moves partitions off the overloaded shards: heavy ones if that lowers the maximum by a margin, and then light ones.
bool balance_partition_bytes(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions);

}  // namespace eagerpipe
