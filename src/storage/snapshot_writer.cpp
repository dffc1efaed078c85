#include "storage/snapshot_writer.h"

#include <algorithm>

#include "base/hash.h"
#include "storage/snapshot_part.h"

namespace eagerpipe {
namespace {

/// A start verifies this many bytes in about the time in which it replays one entry.
constexpr uint64_t kVerifiedBytesPerEntry = 2048;
constexpr uint64_t kMinEntryCount = 16;
/// The log grows by this many times a snapshot's size between two of them.
constexpr uint64_t kLogBytesPerSnapshotByte = 16;
/// These estimate the size of a snapshot.
constexpr uint64_t kPackedEntryBytes = 24;
constexpr uint64_t kUnpackedEntryBytes = 128;
constexpr uint64_t kPartitionBytes = 128;
constexpr uint64_t kPartBytes = 64U << 10;
/// A step waits until the previous one is durable. It keeps up with a busy log, within the time of one iteration (I14).
constexpr uint64_t kOtherBytesPerStepByte = 4;
constexpr uint64_t kMaxStepBytes = 512U << 10;
constexpr Duration kMinStepInterval = 500us;
/// These bound the unused end of a segment.
constexpr size_t kUsualPartsPerSegment = 16;
constexpr size_t kMinPartsPerSegment = 4;

}  // namespace

SnapshotWriter::SnapshotWriter(EventLoop& loop, LogStore& store, const RecoveredLog& log, uint64_t verified_bytes)
    : store_(store),
      segments_(store.segments_),
      min_entry_count_(std::max(verified_bytes / kVerifiedBytesPerEntry, kMinEntryCount)),
      record_count_(log.replayed_entry_count),
      // An archive needs the records of the released entries too.
      next_check_count_(store.has_archive() ? UINT64_MAX : min_entry_count_),
      previous_sequence_(log.first_replayed_sequence),
      timer_(loop, [this] { write_step(); }) {}

void SnapshotWriter::start_due_snapshot() {
  next_check_count_ = record_count_ + min_entry_count_ / 8;
  uint64_t entry_count = 0;
  uint64_t estimated_bytes = 0;
  for (const PartitionCopy& copy : store_.partitions_) {
    entry_count += copy.get_entry_count();
    estimated_bytes +=
        kPartitionBytes + copy.get_entry_count() * kPackedEntryBytes + copy.get_unpacked_count() * kUnpackedEntryBytes;
  }
  const LogPosition position = segments_.get_end_position();
  const uint64_t added_bytes = (get_sequence(position) - previous_sequence_) * segments_.get_segment_bytes();
  // With less free space, the log would overwrite a snapshot before the next is due, and compact more because of it.
  const uint64_t free_bytes = store_.limit_bytes_ - std::min(store_.limit_bytes_, store_.get_used_bytes());
  if (entry_count < min_entry_count_ ||
      std::min(added_bytes, free_bytes) < estimated_bytes * kLogBytesPerSnapshotByte || !segments_.has_index_space()) {
    return;
  }
  // A start must also see the fragments of the unfinished entries.
  SnapshotLocation location{.first_sequence = get_sequence(position), .first_position = position};
  for (const PayloadWriter* writer : store_.writers_) {
    for (size_t i = 0; writer->entry_ && i < writer->entry_->extents.size(); ++i) {
      location.first_sequence = std::min(location.first_sequence, get_sequence(writer->entry_->extents[i].position));
    }
  }
  progress_ = {.location = location, .written_bytes = segments_.get_written_bytes()};
  record_count_ = 0;
  next_check_count_ = min_entry_count_;
  previous_sequence_ = get_sequence(position);
  write_step();
}

void SnapshotWriter::write_step() {
  if (timer_.is_active() || segments_.get_durable_position() < progress_->location.end_position ||
      !store_.is_writable()) {
    return;
  }
  const uint64_t other_bytes = segments_.get_written_bytes() - progress_->written_bytes;
  const uint64_t end_bytes =
      segments_.get_written_bytes() + std::clamp(other_bytes / kOtherBytesPerStepByte, kPartBytes, kMaxStepBytes);
  while (progress_->partition < store_.partitions_.size() && segments_.get_written_bytes() < end_bytes &&
         store_.is_writable()) {
    if (progress_->location.first_sequence < segments_.get_head_sequence() ||
        !(renew_next_retention() || write_part())) {
      progress_.reset();
      return;
    }
  }
  progress_->location.end_position = segments_.get_end_position();
  progress_->written_bytes = segments_.get_written_bytes();
  if (progress_->partition < store_.partitions_.size()) {
    timer_.start_after(kMinStepInterval);
  } else {
    segments_.set_snapshot(std::exchange(progress_, std::nullopt)->location);
  }
}

bool SnapshotWriter::renew_next_retention() {
  const auto& retained_segments = segments_.get_retained_segments();
  for (auto retained = retained_segments.lower_bound(progress_->retained_sequence); retained != retained_segments.end();
       ++retained) {
    progress_->retained_sequence = retained->first + 1;
    if (get_sequence(retained->second.retention_position) < progress_->location.first_sequence) {
      segments_.write_retention_record(retained->first);
      return true;
    }
  }
  return false;
}

bool SnapshotWriter::write_part() {
  const auto partition = static_cast<PartitionId>(progress_->partition);
  const PartitionCopy& copy = store_.partitions_[partition];
  if (!copy.get_corrupt_indexes().empty()) {
    return false;
  }
  Bytes payload;
  const size_t segment_bytes = segments_.get_segment_bytes();
  const EntryIndex end_index = encode_snapshot_part(
      copy, progress_->index, std::min(kPartBytes, segment_bytes / kUsualPartsPerSegment), payload);
  if (payload.size() > std::min(kMaxFragmentBytes, segment_bytes / kMinPartsPerSegment)) {
    return false;
  }
  // A start needs the header from its replay, and it must know each commit whose releases the part reflects.
  if (copy.header != copy.logged_header || (progress_->index == 0 && copy.header != CopyHeader{})) {
    store_.write_partition_record(partition);
  }
  segments_.append_snapshot_part(
      {static_cast<uint32_t>(payload.size()), compute_crc32c(payload), {progress_->index, end_index, partition}},
      payload);
  progress_->index = end_index == UINT64_MAX ? 0 : end_index;
  progress_->partition += end_index == UINT64_MAX ? 1 : 0;
  return true;
}

}  // namespace eagerpipe
