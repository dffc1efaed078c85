#pragma once

#include "archive/index_format.h"
#include "storage/entry.h"

namespace eagerpipe {

/// The ArchiveStore::EntryParser of an ingress log.
std::optional<StreamChunk> parse_archived_chunk(const Entry& entry);

}  // namespace eagerpipe
