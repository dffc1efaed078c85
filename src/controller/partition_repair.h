// The rules that keep partitions served and safe (I5 to I7). They are pure functions of the map and the reports, and
// return whether they changed `partitions`.
#pragma once

#include "controller/role_view.h"

namespace eagerpipe {

/// Gives each partition that never had holders its two, if the role has two eligible nodes.
bool assign_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions);

/// Applies the logs' reports, replaces failed holders, promotes survivors, and ends moves whose backfill has ended.
bool repair_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions);

/// The operator's override: activates each waiting or lost partition with the best copy that has reported, or empty.
/// Committed entries may be lost. Returns the number of partitions.
size_t force_partitions_active(const RoleView& view, std::vector<PartitionInfo>& partitions);

}  // namespace eagerpipe
