// A restored cluster cannot know which line keys it has used since its backup. A destination that has such keys does,
// so `export` raises the `event_index` of the new lines.
#pragma once

#include <string>
#include <vector>

#include "client/partition_progress.h"

namespace eagerpipe {

/// Returns what to add to each `event_index` of a new result, so that its line keys differ from those that `progress`
/// and the `predecessors` record. `progress` has the result already, and records the choice.
uint64_t reserve_event_index_offset(const ResultHeader& header, PartitionProgress& progress,
                                    std::vector<const PartitionProgress*> predecessors);

/// For a partition whose progress release 0.1.0 or 0.2.0 has stored, without names: any generation may have ended.
KeyHistory make_unknown_key_history();
/// Follows a stream's last result.
void record_stream_end(const StreamInfo& stream, KeyHistory& history);
/// Follows the notice of a restore or a recovery, after which any generation that has ended can get new results.
void record_rollback(KeyHistory& history, const std::vector<const PartitionProgress*>& predecessors);

std::string raise_event_indexes(ByteView lines, uint64_t offset);

}  // namespace eagerpipe
