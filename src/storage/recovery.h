#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/disk.h"
#include "storage/partition_copy.h"
#include "storage/segment_archive.h"

namespace eagerpipe {

/// The file of the LossMarker, which is no segment.
inline constexpr FileId kLossMarkerFile = UINT32_MAX;

struct StoredSegment {
  /// Null if it is lost.
  std::optional<FileId> file;
  /// The valid bytes.
  size_t size = 0;
  IndexLocation index;
  /// Of a retained segment's RetentionRecord.
  LogPosition retention_position = 0;
  uint64_t salt = 0;
};

/// Which files hold the log.
struct SegmentLayout {
  /// The sequence number of `segments[0]`.
  uint64_t head_sequence = 1;
  std::deque<StoredSegment> segments;
  /// By sequence number, which is below `head_sequence`.
  std::map<uint64_t, StoredSegment> retained_segments;
  std::vector<FileId> free_files;
  /// With a SegmentArchive, these free files are listed here instead, because a crash may have preceded their
  /// archiving.
  std::vector<SegmentIdentity> freed_segments;
  /// Above every file that exists or that a label excludes.
  FileId next_file = 0;
  /// For the next segment. `limit_bytes` is that of the previous process, or 0 if it is not known.
  SegmentLabel label;
};

struct RemovedEntry {
  EntryPointer entry;
  bool is_committed = false;
};

struct RecoveredLog {
  SegmentLayout layout;
  /// Indexed by PartitionId, up to the highest that has a record.
  std::vector<PartitionCopy> partitions;
  /// Each has released an entry whose record follows its own. Some may be released themselves.
  std::vector<EntryPointer> late_releasing_entries;
  /// With a SegmentArchive: the entries that were released, dropped or replaced.
  std::vector<RemovedEntry> removed_entries;
  /// The segments in which synced bytes are damaged, and the last of them, or 0.
  std::set<uint64_t> damaged_sequences;
  uint64_t damaged_sequence = 0;
  /// Some of that damage may have cost records that no summary names.
  bool has_lost_records = false;
  bool has_loss_marker = false;
  /// The last segment of which only the index was read, or 0.
  uint64_t unverified_sequence = 0;
  /// It is the head's, unless a snapshot was loaded.
  uint64_t first_replayed_sequence = 0;
  uint64_t replayed_entry_count = 0;

  /// Whether a snapshot is loaded. The label keeps no other.
  bool has_snapshot() const { return layout.label.snapshot.first_sequence != 0; }

  void add_damaged_segment(uint64_t sequence) {
    damaged_sequences.insert(sequence);
    damaged_sequence = *damaged_sequences.rbegin();
  }
};

/// Rebuilds the entries in memory. It reads and verifies the newest segments, as far as they fit into `verified_bytes`,
/// and each segment without an intact index. Of the others it reads only the index, and nothing of those before a
/// snapshot. At any sign of damage it starts again without the snapshot.
///
/// A torn last write ends the log. A damaged payload makes its entry corrupt, and a damaged entry record that a summary
/// names is a gap. Any other damage, or a read error that may hide records, gives all partitions an unbounded gap.
/// Throws Error if the log has another owner or a later version, or if the device fails every read.
RecoveredLog recover_log(Disk& disk, const LogOwner& owner = {}, uint64_t verified_bytes = UINT64_MAX);

}  // namespace eagerpipe
