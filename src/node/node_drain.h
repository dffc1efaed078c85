#pragma once

#include <functional>

#include "node/node.h"

namespace eagerpipe {

/// Moves all work off `node` before it stops. Returns early if no node can take the work because the operator stops the
/// others too, or if `wait_for_interrupt`, which sleeps for up to its argument, returns true. Throws Error (kFailure)
/// if the node still has copies of partitions after `node.drain_timeout_s`.
void drain_before_stop(Node& node, const std::function<bool(Duration)>& wait_for_interrupt);

}  // namespace eagerpipe
