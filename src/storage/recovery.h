#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "runtime/disk.h"
#include "storage/partition_copy.h"

namespace eagerpipe {

/// The file of the LossMarker, which is no segment.
inline constexpr FileId kLossMarkerFile = UINT32_MAX;

struct RetainedSegment {
  /// Null if it is lost.
  std::optional<FileId> file;
  size_t size = 0;
  /// Of its RetentionRecord.
  LogPosition record_position = 0;
};

/// Which files hold the log.
struct SegmentLayout {
  /// The sequence number of `files[0]`.
  uint64_t head_sequence = 1;
  /// Null for a segment that is lost.
  std::deque<std::optional<FileId>> files;
  /// The valid bytes of each of `files`.
  std::deque<size_t> segment_sizes;
  /// By sequence number, which is below `head_sequence`.
  std::map<uint64_t, RetainedSegment> retained_segments;
  std::vector<FileId> free_files;
  /// Above every file that exists or that a label excludes.
  FileId next_file = 0;
  /// For the next segment. `limit_bytes` is that of the previous process, or 0 if it is not known.
  SegmentLabel label;
};

struct RecoveredLog {
  SegmentLayout layout;
  /// Indexed by PartitionId, up to the highest that has a record.
  std::vector<PartitionCopy> partitions;
  /// The last segment in which synced bytes are damaged, or 0.
  uint64_t damaged_sequence = 0;
  /// Some of that damage may have cost records that no summary names.
  bool has_lost_records = false;
  bool has_loss_marker = false;
};

/// Rebuilds the index and verifies every checksum. A torn last write ends the log. A damaged payload makes its entry
/// corrupt, and a damaged entry record that a summary names is a gap. Any other damage, or a read error that may hide
/// records, gives all partitions an unbounded gap. Throws Error if the log has another owner or a later version, or if
/// the device fails every read.
RecoveredLog recover_log(Disk& disk, const LogOwner& owner = {});

}  // namespace eagerpipe
