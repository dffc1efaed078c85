#pragma once

#include <optional>

#include "storage/log_store.h"

namespace eagerpipe {

/// Writes the live entries of a long log into that log from time to time, so that a start replays only the records from
/// there on (journal/log-snapshots.md). The log keeps changing meanwhile: each part is exact at its own position.
///
/// A snapshot is only a cache. It counts as garbage, is never copied forward, and may be abandoned at any step.
class SnapshotWriter {
 public:
  /// `verified_bytes` is that of recover_log. It sets the number of entries below which a replay is cheap enough.
  SnapshotWriter(EventLoop& loop, LogStore& store, const RecoveredLog& log, uint64_t verified_bytes);

  void count_entry_record() { ++record_count_; }
  /// Call it before other writers take the buffer space that a durable batch has freed.
  void handle_progress() {
    if (progress_) {
      write_step();
    } else if (record_count_ >= next_check_count_) {
      start_due_snapshot();
    }
  }
  /// Whether a part has earlier entries of the partition of `entry`, and no part has `entry` yet. If `entry` releases
  /// some of those and is then released itself, only a further record of it tells a start of that.
  bool is_partly_before(const Entry& entry) const {
    return progress_ && progress_->partition == entry.fields.partition && progress_->index != 0 &&
           progress_->index <= entry.fields.index;
  }

 private:
  struct Progress {
    SnapshotLocation location;
    /// The next retained segment, and the start of the next part.
    uint64_t retained_sequence = 0;
    size_t partition = 0;
    EntryIndex index = 0;
    /// The log's total after the previous step.
    uint64_t written_bytes = 0;
  };

  void start_due_snapshot();
  void write_step();
  /// Repeats one retention record that a start would not replay. Returns false if there is none.
  bool renew_next_retention();
  /// Returns false if the snapshot must be abandoned.
  bool write_part();

  LogStore& store_;
  SegmentLog& segments_;
  const uint64_t min_entry_count_;
  /// The entry records since the last attempt began.
  uint64_t record_count_;
  uint64_t next_check_count_;
  /// The segment in which the last attempt began.
  uint64_t previous_sequence_;
  std::optional<Progress> progress_;
  Timer timer_;
};

}  // namespace eagerpipe
