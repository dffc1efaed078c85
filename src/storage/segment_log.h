#pragma once

#include <deque>
#include <functional>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer_pool.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "storage/entry.h"
#include "storage/entry_id_list.h"
#include "storage/recovery.h"
#include "storage/segment_index.h"

namespace eagerpipe {

struct Segment {
  /// Assigned when the segment's first batch is written.
  std::optional<FileId> file;
  /// The bytes that are durable.
  size_t durable_bytes = 0;
  /// The size of the extents and entry records that are still needed.
  uint64_t live_bytes = 0;
  /// Every finished entry that has live bytes here, and some that no longer have.
  EntryIdList entry_ids;
  /// Set when the segment is sealed.
  IndexLocation index;
  /// Of a retained segment's RetentionRecord.
  LogPosition retention_position = 0;
  uint64_t salt = 0;
};

/// Appends records to a sequence of recycled segment files, with group commit. One batch is written at a time, so the
/// durable records are always a prefix. A batch that fails stays in memory and is written again until it succeeds.
///
/// For a disk with direct writes, a batch is whole blocks at aligned addresses. A large payload is placed so that its
/// inner blocks are written from the buffer that received it; everything else is copied into aligned buffers.
class SegmentLog {
 public:
  /// Only successful synced writes count.
  struct WriteTotals {
    uint64_t write_count = 0;
    uint64_t byte_count = 0;
    Duration duration{};
  };

  /// `on_progress` runs after each batch has become durable. `has_index_space` says whether a new segment gets an
  /// index. `archive` may be null.
  SegmentLog(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLayout layout, uint64_t limit_bytes,
             std::function<void()> on_progress, std::function<bool()> has_index_space, SegmentArchive* archive);

  /// Removes the free files beyond the limit. Creates files until the log has `preallocated_bytes`. It leaves at least
  /// one file, which tells a log that was never written from a wiped one.
  void prepare_files(uint64_t preallocated_bytes);

  /// Records are only queued until set_identity.
  void suspend_writes() { are_writes_suspended_ = true; }
  /// The segments that are opened from now on name `identity`.
  void set_identity(const LogIdentity& identity);
  const LogIdentity& get_identity() const { return label_.identity; }
  /// Whether the directory had no file at the start.
  bool is_new() const { return is_new_; }
  /// See SegmentLabel.
  void set_erased_version(uint64_t version);
  uint64_t get_erased_version() const { return label_.erased_version; }
  /// Without reuse, free files are removed, so that no new segment has stale bytes.
  void set_file_reuse(bool is_enabled);
  /// Whether the file of a released segment is yet to be archived, freed or removed.
  bool is_releasing_files() const {
    return !released_segments_.empty() || archived_file_count_ > 0 || disk_.has_pending_removals();
  }

  /// The body is the concatenation of `parts`. `entry` is that of an entry record. Returns the record's position.
  LogPosition append_record(LogRecordType type, std::initializer_list<ByteView> parts, const EntryFields& entry = {});
  /// The payload is `prefix` and then `data`. Returns the payload's position.
  LogPosition append_fragment(const FragmentRecord& record, ByteView prefix, const Slice& data);
  void append_snapshot_part(const SnapshotRecord& record, ByteView payload);
  /// The segments that are opened from now on name `snapshot`.
  void set_snapshot(const SnapshotLocation& snapshot) { label_.snapshot = snapshot; }
  /// Appends the record of a retained segment again.
  void write_retention_record(uint64_t sequence);
  /// Appends nothing more to the segments up to `sequence`.
  void seal_segments(uint64_t sequence);
  /// Takes the head or a retained segment out of the log. Its file is reused or archived once everything appended so
  /// far is durable.
  void release_segment(uint64_t sequence);
  /// Moves the head past a segment whose live bytes are all fragments, and keeps those where they are.
  void retain_head_segment();

  /// Whether there is memory for one more record.
  bool has_buffer_space() const { return pool_.get_available_bytes(Reserve::kLogWrite) > 0; }
  /// Whether a small record may be appended. If not, a batch is being written, so progress follows.
  bool can_queue_record() const { return has_buffer_space() || batches_.empty(); }
  /// Whether the log has use and space for indexes and snapshots.
  bool has_index_space() const { return has_index_space_(); }
  /// Segments that may still be opened. The limit is exceeded rather than a record refused.
  int64_t get_free_segment_count() const {
    return static_cast<int64_t>(max_segment_count_) -
           static_cast<int64_t>(get_segment_count() + released_segments_.size());
  }
  size_t get_segment_count() const { return segments_.size() + retained_segments_.size(); }
  size_t get_max_segment_count() const { return max_segment_count_; }
  /// Replaces the limit of the constructor, and keeps the size of a segment.
  void set_max_bytes(uint64_t max_bytes) { max_segment_count_ = max_bytes / segment_bytes_; }
  size_t get_segment_bytes() const { return segment_bytes_; }
  uint64_t get_head_sequence() const { return head_sequence_; }
  /// By sequence number, which is below the head's.
  const std::map<uint64_t, Segment>& get_retained_segments() const { return retained_segments_; }
  /// The first sequence number from `sequence` on that has not left the log.
  uint64_t find_next_sequence(uint64_t sequence) const {
    const auto retained = retained_segments_.lower_bound(sequence);
    return retained != retained_segments_.end() ? retained->first : std::max(sequence, head_sequence_);
  }
  bool has_segment(uint64_t sequence) const { return find_next_sequence(sequence) == sequence; }
  /// Changes whenever a segment leaves the log.
  uint64_t get_release_count() const { return head_sequence_ - retained_segments_.size(); }
  /// The segment must be part of the log.
  Segment& get_segment(uint64_t sequence) {
    return sequence >= head_sequence_ ? segments_[sequence - head_sequence_] : retained_segments_.at(sequence);
  }

  LogPosition get_end_position() const { return end_position_; }
  /// Everything below it is durable.
  LogPosition get_durable_position() const { return durable_position_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_sync_count() const { return write_totals_.write_count; }
  const WriteTotals& get_write_totals() const { return write_totals_; }
  bool has_write_failed() const { return !!write_error_; }
  /// Why writes fail; empty if they work.
  std::string describe_disk_error() const;

 private:
  struct Batch {
    LogPosition position = 0;
    size_t size = 0;
    bool has_records = false;
    std::vector<Slice> buffers;
  };

  struct ReleasedSegment {
    /// The log includes the segment until this position is durable.
    LogPosition position = 0;
    /// Null if its file is lost.
    std::optional<SegmentIdentity> identity;
  };

  void archive_segment(const SegmentIdentity& segment);
  void free_file(FileId file);
  /// Makes the last batch take `size` more bytes, by starting a batch or a segment if need be.
  void prepare_batch(size_t size);
  /// Pads the open batch, if there is one, to whole blocks.
  void close_batch();
  /// `label` is the encoded SegmentLabel of a segment's first batch.
  void start_batch(ByteView label = {});
  /// The segment before has no index, unless write_last_index_block has just completed it.
  void start_segment();
  /// What starting a batch and padding its end add to the log at most.
  size_t get_batch_overhead_bytes() const;
  IndexLocation write_index_block();
  void write_last_index_block();
  void advance_head();
  LogPosition write_record(LogRecordType type, std::initializer_list<ByteView> parts);
  /// The padding after which the log's end is congruent to `offset` modulo the block size.
  size_t get_padding_bytes(uint64_t offset) const;
  void write_summary();
  void write_padding(size_t size);
  void copy_bytes(ByteView bytes);
  void add_buffer(Slice buffer);
  FileId take_free_file();
  /// Whether the open batch should take more records before it is written.
  bool should_delay_batch() const;
  void submit_batch();
  void complete_batch(std::error_code error);
  /// Damage in the last batch passes for a torn write, so an idle log ends with an empty batch.
  void confirm_last_batch();

  EventLoop& loop_;
  BufferPool& pool_;
  Disk& disk_;
  /// A power of two; 1 unless writes are aligned.
  const size_t block_bytes_;
  const size_t segment_bytes_;
  size_t max_segment_count_;
  const std::function<void()> on_progress_;
  const std::function<bool()> has_index_space_;
  SegmentArchive* const archive_;
  const bool is_new_;

  uint64_t head_sequence_;
  std::deque<Segment> segments_;
  std::map<uint64_t, Segment> retained_segments_;
  std::deque<ReleasedSegment> released_segments_;
  /// The files that the archive may return. They count as free, so that a slow archive delays no writer.
  size_t archived_file_count_ = 0;
  /// Reused last in, first out, so a log that is nearly empty keeps to a few files.
  std::vector<FileId> free_files_;
  bool reuses_files_ = true;
  FileId next_file_;
  /// For the next segment.
  SegmentLabel label_;
  /// The excluded files, which are removed once a durable label names them.
  std::vector<FileId> removable_files_;

  /// The header of the segment that is being appended to. Its sequence is 0 before the first append.
  BatchRecord header_;
  LogPosition end_position_;
  LogPosition durable_position_;
  std::deque<Batch> batches_;
  bool is_last_batch_open_ = false;
  bool are_writes_suspended_ = false;
  /// It is written at the start of the next batch, or when it is full.
  RecordSummary summary_;
  SegmentIndexWriter index_writer_;
  /// The unused rest of the buffer that takes copied bytes. Its address is congruent to the log's end.
  Slice record_space_;

  /// When the last batch became durable.
  TimePoint write_end_time_;
  /// Until then, a small batch waits for more records.
  TimePoint next_write_time_;
  std::vector<ByteView> write_buffers_;
  std::optional<TimePoint> write_start_time_;
  std::error_code write_error_;
  uint64_t written_bytes_ = 0;
  WriteTotals write_totals_;
  Task submit_task_;
  Task immediate_submit_task_;
  Timer interval_timer_;
  Timer retry_timer_;
  Timer idle_timer_;
};

}  // namespace eagerpipe
