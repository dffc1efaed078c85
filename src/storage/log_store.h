#pragma once

#include <functional>
#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/prefetch.h"
#include "storage/log_space.h"
#include "storage/loss_marker.h"
#include "storage/partition_copy.h"
#include "storage/payload_reader.h"
#include "storage/segment_log.h"

namespace eagerpipe {

class Compactor;
class PayloadWriter;
class Scrubber;
class SnapshotWriter;

/// One shard's copies of all partitions: the index in memory, the segments on disk, and the space that they use. It
/// knows nothing of other holders. A change is durable once the segment log's durable position has passed the end
/// position that the log had after the change.
class LogStore {
 public:
  /// Recovers the log from `disk`, which blocks. `limit_bytes` is raised if the recovered entries do not fit.
  /// See recover_log for `verified_bytes`.
  LogStore(EventLoop& loop, BufferPool& pool, Disk& disk, uint64_t limit_bytes, uint64_t preallocated_bytes,
           const LogOwner& owner = {}, uint64_t verified_bytes = UINT64_MAX);
  ~LogStore();

  /// `handler` runs when the durable position has advanced, which is also when is_writable may have become true.
  void set_progress_handler(std::function<void()> handler) { progress_handler_ = std::move(handler); }
  void set_identity(const LogIdentity& identity) { segments_.set_identity(identity); }
  void set_erased_version(uint64_t version) { segments_.set_erased_version(version); }
  /// Makes the partitions below `count` known. It invalidates references to partitions.
  void ensure_partition_count(size_t count);
  size_t get_partition_count() const { return partitions_.size(); }
  const PartitionCopy& get_partition(PartitionId partition) const { return partitions_[partition]; }

  /// Replaces the partition's header and logs it.
  void set_header(PartitionId partition, const CopyHeader& header);
  /// Adds an entry without its payload, as PayloadWriter::finish does with it. The caller has checked the space for
  /// kEntryReservationBytes. An entry with an empty payload is not absent. Throws FormatError.
  EntryPointer insert_absent_entry(ByteView descriptor);
  /// Makes a live, intact entry absent, unless its payload is empty. After a crash it may have its payload again.
  void discard_payload(const EntryPointer& entry);
  /// Deletes the entries in [first_index, end_index) permanently.
  void drop_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index);
  /// Drops the last `max_count` entries of that range, so that the others are still a prefix. Returns their number.
  size_t drop_last_entries(PartitionId partition, EntryIndex first_index, EntryIndex end_index, size_t max_count);
  /// Applies the releases of a committed entry again, to older entries that have been inserted since.
  void apply_releases(const EntryPointer& entry);
  /// Raises the committed index to `index`, applying each entry's releases and then passing it to `on_committed`.
  void commit(PartitionId partition, EntryIndex index, absl::FunctionRef<void(const Entry&)> on_committed);
  /// Loads what an insertion or a commit needs, at depths 0 and 1 (base/prefetch.h). `partition` may be unknown.
  void prefetch_partition(PartitionId partition, size_t depth) const {
    if (partition < partitions_.size() && depth == 0) {
      prefetch_object(&partitions_[partition]);
    } else if (partition < partitions_.size() && depth == 1) {
      partitions_[partition].prefetch_tail();
    }
  }

  /// Whether the disk queue takes one more fragment or entry.
  bool is_writable() const;
  bool has_space(uint64_t charge_bytes, SpaceLimit limit) const {
    return !segments_.has_write_failed() && used_bytes_ + charge_bytes <= get_space_bytes(limit_bytes_, limit);
  }
  uint64_t get_limit_bytes() const { return limit_bytes_; }
  /// The charges of live and unfinished entries.
  uint64_t get_used_bytes() const { return used_bytes_; }
  /// Bytes written after which a live record is copied forward.
  uint64_t get_wrap_bytes() const;
  uint64_t get_copied_bytes() const;
  uint64_t get_scrubbed_bytes() const;
  /// Why writes or reads fail; empty if they work.
  std::string describe_disk_error() const;
  const LossMarker& get_loss_marker() const { return loss_marker_; }
  void clear_loss_marker() { loss_marker_.clear(); }
  const SegmentLog& get_segments() const { return segments_; }
  bool has_archive() const { return archive_ != nullptr; }
  PayloadReader& get_reader() { return reader_; }

 private:
  friend class Compactor;
  friend class LogEraser;
  friend class PayloadWriter;
  friend class Scrubber;
  friend class SnapshotWriter;

  LogStore(EventLoop& loop, BufferPool& pool, Disk& disk, RecoveredLog log, uint64_t limit_bytes,
           uint64_t verified_bytes, SegmentArchive* archive);

  void attach_archive(const RecoveredLog& log);
  /// Passes `entry` to the archive, unless there is none or it has the entry.
  void archive_entry(Entry& entry);
  /// The same if `entry` is committed.
  void archive_committed_entry(Entry& entry) {
    if (archive_ != nullptr && entry.fields.index <= partitions_[entry.fields.partition].get_trusted_index()) {
      archive_entry(entry);
    }
  }
  /// The same for the committed entries after `index`.
  void archive_committed_entries(const PartitionCopy& copy, EntryIndex index);
  LogPosition find_reported_position() const;
  /// The space that one record of each partition can take.
  uint64_t compute_max_header_bytes() const;
  /// The space of the last record of `copy`, or 0 if compaction does not copy that record.
  static uint64_t compute_header_bytes(const PartitionCopy& copy);
  void write_partition_record(PartitionId partition);
  /// Appends a record of `entry`, which counts as garbage, and returns its position.
  LogPosition append_entry_record(const Entry& entry);
  /// Writes the record of a new entry, or moves that of an old one.
  void write_entry_record(Entry& entry);
  /// Writes a fragment and returns its extent, which is then live.
  Extent write_fragment(const Entry& entry, const FragmentRecord& record, ByteView prefix, const Slice& data);
  void insert_entry(EntryPointer entry);
  /// Moves the extents of `payload`, an unfinished entry, to the absent `entry`.
  void attach_payload(Entry& entry, Entry& payload);
  void register_entry(const Entry& entry, LogPosition position);
  void add_live_bytes(LogPosition position, size_t size) {
    segments_.get_segment(get_sequence(position)).live_bytes += size;
  }
  void remove_live_bytes(LogPosition position, size_t size);
  void discard_extents(Entry& entry);
  /// Returns the space of an entry that has left the index.
  void discard_entry(EntryPointer entry);
  EntryPointer create_entry();
  void mark_corrupt(Entry& entry);

  Disk& disk_;
  SegmentArchive* const archive_;
  LossMarker loss_marker_;
  std::vector<PartitionCopy> partitions_;
  uint64_t used_bytes_;
  const uint64_t limit_bytes_;
  SegmentLog segments_;
  ReadHealth read_health_;
  PayloadReader reader_;
  std::vector<PayloadWriter*> writers_;
  /// Discarded entries, which are reused while they are still in cache.
  std::vector<EntryPointer> spare_entries_;
  std::unique_ptr<Compactor> compactor_;
  std::unique_ptr<Scrubber> scrubber_;
  std::unique_ptr<SnapshotWriter> snapshot_writer_;
  std::function<void()> progress_handler_;
};

/// Writes one entry's fragments as they arrive. Destroying it without `finish` abandons them.
class PayloadWriter {
 public:
  /// Charges kEntryReservationBytes. The caller has checked the space, here and in reserve_space.
  explicit PayloadWriter(LogStore& store);
  PayloadWriter(const PayloadWriter&) = delete;
  PayloadWriter& operator=(const PayloadWriter&) = delete;
  ~PayloadWriter();

  /// Whether a payload may have `size` more bytes than are reserved.
  bool can_grow(uint64_t size) const { return size <= UINT32_MAX - reserved_bytes_; }
  void reserve_space(uint64_t size);
  uint64_t get_unused_bytes() const { return reserved_bytes_ - get_payload_bytes(); }
  uint64_t get_payload_bytes() const { return entry_->fields.payload_bytes + gathered_.size(); }
  /// A fragment failed its checksum when it was copied forward.
  bool is_corrupt() const { return entry_->is_corrupt; }

  /// `data` fits into the unused bytes. The log stores the checksum that it carries (I17). With `is_last`, no data
  /// follows, so a short rest is not gathered.
  void append(Slice data, bool is_last = false);
  /// Writes the last fragment. The caller then sets the entry's descriptor and calls `finish`, or destroys the writer.
  Entry& close_payload();
  /// Adds the entry to its partition, which has no intact entry with that index. It replaces a corrupt one.
  EntryPointer finish();
  /// Replaces close_payload and finish: the written bytes, all of that payload, become the payload of the absent
  /// `entry`. Returns false, without a change, if the writer is corrupt, or `entry` is null, not live or not absent.
  bool supply_payload(const EntryPointer& entry);

 private:
  friend class Compactor;
  friend class SnapshotWriter;

  void write_fragment(const Slice& data);

  LogStore& store_;
  EntryPointer entry_;
  /// Fewer than kMinFragmentBytes that are not yet written.
  absl::InlinedVector<uint8_t, 128> gathered_;
  uint32_t gathered_crc_ = 0;
  uint64_t reserved_bytes_ = 0;
  /// Into LogStore::writers_.
  size_t writer_index_;
};

}  // namespace eagerpipe
