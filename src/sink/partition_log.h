#pragma once

#include "replication/replicated_log.h"
#include "routing/role.h"

namespace eagerpipe {

/// One sink partition's part of the shard's log and of the map, which the parts of a ResultPartition share.
struct PartitionLog {
  PartitionLog(const ShardContext& shard_context, ReplicatedLog& shard_log, PartitionId partition)
      : context(shard_context), log(shard_log), id(partition), committed_index(get_next_index() - 1) {}

  TimePoint get_time() const { return context.loop.get_time(); }
  EntryIndex get_next_index() const { return log.get_next_index(id); }
  const PartitionInfo& get_assignment() const { return context.map.get().sink_partitions[id]; }

  /// Whether the partition has started from its disks since its creation.
  bool has_restarted() const {
    const PartitionInfo& assignment = get_assignment();
    return assignment.history != 0 || assignment.index_offset != assignment.history_offset;
  }

  /// The index above which the current history continued when the map's `offset` was set. The default is that of the
  /// last start from disks.
  EntryIndex get_start_index(uint64_t PartitionInfo::*offset = &PartitionInfo::index_offset) const {
    const PartitionInfo& assignment = get_assignment();
    return std::min(committed_index, (assignment.history << kHistoryIndexShift) + assignment.*offset);
  }

  /// Appends an entry that has no payload, and releases the older ones of its key. Returns 0 if the log cannot take it
  /// now.
  EntryIndex replace_entry(EntryHeader header) const {
    if (!log.is_writable(id)) {
      return 0;
    }
    header.releases.push_back({header.key, get_next_index()});
    return log.append_entry(id, {}, header, SpaceClass::kRelease);
  }

  const ShardContext& context;
  ReplicatedLog& log;
  const PartitionId id;
  EntryIndex committed_index;
};

}  // namespace eagerpipe
