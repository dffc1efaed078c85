// Planned moves. Their whole state is in the map, so a new leader continues them: a move appends a third holder, and
// repair_partitions drops the second once the third is complete. A primary moves by swapping with its backup.
#pragma once

#include "controller/role_view.h"

namespace eagerpipe {

/// A role's measured payload rates.
struct RoleLoad {
  /// Indexed by PartitionId; 0 for a partition that is too light to matter alone.
  std::vector<double> heavy_bytes_per_s;
  /// The mean of the other partitions.
  double light_bytes_per_s = 0;
};

/// Starts a bounded number of moves: off draining nodes, into separate zones, and towards equal partition counts. It
/// moves no heavy partition for the sake of counts. Returns whether it changed `partitions`.
bool balance_partition_counts(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions);

/// Moves heavy partitions off shards whose bytes are well above the mean, if that lowers the maximum by a margin.
bool balance_partition_bytes(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions);

}  // namespace eagerpipe
