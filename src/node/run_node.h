#pragma once

#include "node/node_config.h"

namespace eagerpipe {

/// Runs a node until SIGINT, or until it has drained after SIGTERM. Call it once, before any other thread exists.
/// Throws Error, also if the drain leaves copies of partitions on the node.
void run_node(NodeConfig config);

}  // namespace eagerpipe
