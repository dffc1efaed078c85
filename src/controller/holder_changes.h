#pragma once

#include "routing/cluster_map.h"

namespace eagerpipe {

/// Whether the holders may have elected another primary in the partition's epoch. One that has restarted counts as
/// silent, so two of them leave no quorum (I7).
bool permits_election(const PartitionInfo& partition);

/// Completes an edit that has turned `before` into `after`. It removes the standbys on the nodes of full holders, lists
/// each process that has left as a retired holder (I13), and starts a new epoch if the nodes must act on the edit (I6).
void finish_holder_change(const PartitionInfo& before, PartitionInfo& after);

}  // namespace eagerpipe
