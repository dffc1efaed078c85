// Keeps a node from using the log of another cluster, role, node or shard.
#pragma once

#include "node/node_config.h"
#include "storage/log_identity.h"

namespace eagerpipe {

LogOwner create_log_owner(const NodeConfig& config, uint16_t shard_index);

/// For a log that has entries but no identity: the map that was saved with it lists its node. Throws Error
/// (kBadConfiguration) if `saved_map` has nodes, but none with the name and role of `config`.
void verify_node_is_listed(const NodeConfig& config, const ClusterMap& saved_map);

}  // namespace eagerpipe
