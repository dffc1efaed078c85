#pragma once

#include <functional>

#include "packets/archive_caller.h"

namespace eagerpipe {

/// Copies each chunk that `node` has archived until two other nodes that are up have it, or all of them. A repeated
/// call copies only what is left. It needs an administrator. `on_progress` gets the bytes copied so far, which it
/// returns. Throws Error (kUnavailable) if a chunk is left without its copies.
uint64_t copy_archive(ArchiveCaller& caller, NodeId node, const std::function<void(uint64_t)>& on_progress);

}  // namespace eagerpipe
