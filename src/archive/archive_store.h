#pragma once

#include <functional>

#include "archive/archive_eraser.h"

namespace eagerpipe {

/// One shard's archive on disk: a ring of segments that is bounded by bytes and time, and its index.
///
/// Methods block. One thread calls those that are not const, and any thread the others. Only `store_chunks` throws: any
/// other failure costs packets, and never delays the log.
class ArchiveStore {
 public:
  /// Returns the chunk that an entry stores, without its extents; null for any other entry.
  using EntryParser = std::function<std::optional<StreamChunk>(const Entry&)>;

  struct Limits {
    uint64_t max_bytes = 0;
    /// 0 for no limit.
    int64_t retention_s = 0;
    /// The node's shards, which share the file system.
    size_t shard_count = 1;
  };

  /// What the log has reported since the previous batch; see SegmentArchive.
  struct Batch {
    std::vector<std::pair<uint64_t, uint64_t>> salts;
    std::vector<std::pair<uint64_t, FileId>> files;
    /// With whether each is committed.
    std::vector<std::pair<Entry, bool>> entries;
    LogPosition reported_position = 0;
  };

  struct Status {
    uint64_t used_bytes = 0;
    size_t segment_count = 0;
    /// Since when it has every payload that the log has stored, in seconds since 1970; 0 if it has none.
    int64_t start_time_s = 0;
    uint64_t expired_bytes = 0;
    /// A write of the index has failed, so a crash would lose records.
    bool has_unwritten_records = false;
    /// The last failure, until a write succeeds.
    std::string error;
  };

  enum class ErasureState : uint8_t { kComplete, kIncomplete, kFailed };

  ArchiveStore(ArchiveFiles& files, Limits limits, EntryParser parse_entry)
      : files_(files), limits_(limits), parse_entry_(std::move(parse_entry)), ring_(files), index_(files) {}

  /// The first batch is that of the log's start, which repeats earlier reports. It loads the files.
  void add_batch(Batch batch, int64_t time_s);
  /// See SegmentArchive::take_segment. Returns `has_free_file`.
  bool take_segment(const SegmentIdentity& segment, uint64_t unallocated_bytes, int64_t time_s);
  /// Throws Error.
  void store_chunks(const StoreChunks& request, uint64_t segment_id, int64_t time_s);
  Status get_status() const;

  /// Any thread may call it. Queries follow it at once.
  void set_policy(ArchiveEraser::PolicyPointer policy);
  void suspend_recycling() { eraser_.suspend_recycling(); }
  /// The next steps erase the deleted tenants.
  void request_deletion() { is_deletion_requested_ = true; }
  /// Erases a part of what the policy does not keep.
  ErasureState run_erasure_step(int64_t time_s);

  std::vector<StreamListing> list_streams(const ListStreams& request) const;
  std::vector<ListedChunk> list_chunks(const ListChunks& request, int64_t time_s) const;
  /// Returns the reply. The parts are within the limits of a request.
  Bytes read_chunks(const ReadChunks& request, int64_t time_s) const;
  /// The same. Throws Error if the selection is invalid, or a part is no whole chunk.
  FilterChunks::Reply filter_chunks(const FilterChunks& request, int64_t time_s) const;

 private:
  void try_change(absl::FunctionRef<void()> change);
  void load_files();
  std::optional<StreamChunk> convert_entry(const Entry& entry, bool is_committed, int64_t time_s) const;
  void add_chunks(const JournalBlock& block, int64_t time_s);
  bool is_journal_full(int64_t time_s) const;
  bool is_over_limit(uint64_t margin_bytes) const;
  bool is_expired(int64_t stored_time_s, int64_t time_s) const {
    return limits_.retention_s > 0 && stored_time_s < time_s - limits_.retention_s;
  }
  /// Returns whether the ring has an oldest file that must leave, and counts it as expired.
  bool expire_oldest_file(int64_t time_s, uint64_t margin_bytes = 0);
  void enforce_limits(int64_t time_s);
  void publish_status();

  /// Sets `records` to those of the chunks that it has tried to read.
  Bytes read_parts(const ReadChunks& request, int64_t time_s, std::map<ChunkIdentity, ChunkRecord>& records) const;
  ArchiveEraser::PolicyPointer get_policy() const;
  /// The tenant's chunks that were stored before the result have expired.
  int64_t find_expiry_time_s(const std::string& tenant, int64_t time_s) const;
  PayloadState get_payload_state(const ChunkRecord& record, int64_t expiry_time_s) const;

  ArchiveFiles& files_;
  const Limits limits_;
  const EntryParser parse_entry_;
  SegmentRing ring_;
  ChunkIndex index_;
  ArchiveEraser eraser_{ring_, index_};
  bool is_deletion_requested_ = false;
  bool is_loaded_ = false;
  /// Of the log's segments, by sequence.
  std::map<uint64_t, uint64_t> salts_;
  /// The file system's free space that the logs may need.
  uint64_t reserved_bytes_ = 0;
  /// The last write of the newest file that has expired.
  int64_t expired_time_s_ = 0;
  Status status_;
  /// Guards the next two.
  mutable std::mutex mutex_;
  Status published_status_;
  ArchiveEraser::PolicyPointer policy_ = std::make_shared<RetentionPolicy>();
};

}  // namespace eagerpipe
