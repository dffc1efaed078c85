#pragma once

#include <memory>

#include "routing/cluster_map.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Connects to `shard`, which `map` lists. Any other process that now has its address refuses the link: it might serve
/// the same service for another role, and a route through it would skip a stage.
inline std::unique_ptr<Link> connect_to_shard(Transport& transport, const ClusterMap& map, ShardId shard,
                                              Service service, LinkHandler& handler) {
  const NodeInfo& node = map.nodes.at(shard.node);
  return transport.connect(node.shards.at(shard.index), service, handler, {node.incarnation, shard.index});
}

}  // namespace eagerpipe
