#pragma once

#include "node/node_config.h"

namespace eagerpipe {

/// Runs a node until SIGINT, or until it has drained after SIGTERM. Call it before any other thread exists.
void run_node(NodeConfig config);

}  // namespace eagerpipe
