#pragma once

#include "tap/sender_options.h"

namespace eagerpipe {

/// Names the generation from which an abort, a recovery or a restore has taken chunks that `source` has released;
/// empty if there is none. `history` is the PartitionInfo::history of the stream's ingress partition.
std::string find_released_loss(const SenderOptions& options, ChunkSource& source, const StreamOpened& opened,
                               const PrefixVerifier& verifier, uint64_t history);

}  // namespace eagerpipe
