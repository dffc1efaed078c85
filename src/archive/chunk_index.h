#pragma once

#include <map>
#include <mutex>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "archive/archive_files.h"
#include "archive/index_format.h"

namespace eagerpipe {

/// Finds the chunks of one shard's archive. The newest are in memory and in a journal, which is then sorted by stream
/// into an index file. Only the directories of those files stay in memory, so a lookup reads one block per run, however
/// large the archive is.
///
/// Methods block. One thread calls those that are not const, and any thread the others.
class ChunkIndex {
 public:
  struct IndexFile {
    uint64_t size = 0;
    int64_t first_time_s = INT64_MAX;
    int64_t last_time_s = 0;
    std::vector<uint64_t> segment_ids;
    /// Those that have runs. It is empty for the journal.
    std::vector<std::string> tenants;
  };

  enum class Removal : uint8_t { kKeep, kExpire, kForget };

  explicit ChunkIndex(ArchiveFiles& files) : files_(files) {}

  /// Loads its own among `files`. A damaged one is logged and left out.
  void load(const std::vector<ArchiveFileStatus>& files);
  const IndexedPosition& get_indexed_position() const { return indexed_position_; }

  /// Queries see the chunks at once. If the write throws Error, the next call repeats it.
  void add_chunks(const JournalBlock& block);
  /// The journal has the chunks that no index file has.
  const IndexFile& get_journal() const { return journal_; }
  uint64_t get_journal_payload_bytes() const { return journal_payload_bytes_; }
  size_t get_journal_chunk_count() const { return journal_chunk_count_; }
  size_t get_stream_count() const { return streams_.size(); }
  /// Replaces the journal by an index file. Throws Error.
  void seal_journal();
  bool has_unwritten_blocks() const { return !unwritten_blocks_.empty(); }
  /// Gives up the journal's chunks, to bound the memory while the disk fails.
  void discard_journal();

  /// By number, the oldest first.
  const std::map<uint64_t, IndexFile>& get_index_files() const { return index_files_; }
  /// Remembers that its chunks have expired. Throws Error.
  void remove_index_file(uint64_t number, int64_t time_s);
  bool has_extent_in(uint64_t segment_id) const { return reference_counts_.contains(segment_id); }
  uint64_t get_file_bytes() const { return index_bytes_ + journal_.size; }

  /// The numbers of the index files and of the journal that name the segment.
  std::vector<uint64_t> list_files_with_segment(uint64_t segment_id) const;
  /// Visits the records of an index file or of the journal, except those of damaged blocks. Throws Error.
  void visit_file_chunks(uint64_t number, absl::FunctionRef<void(const StreamKey&, const ChunkRecord&)> visitor) const;
  /// Writes an index file again without the runs of some tenants. Throws Error.
  void remove_tenants(uint64_t number, int64_t time_s, absl::FunctionRef<Removal(const std::string&)> choose_removal);
  /// Removes what the file `expired` says about some tenants. Throws Error.
  void forget_expired_streams(absl::FunctionRef<bool(const std::string&)> is_forgotten);

  std::vector<StreamListing> list_streams(const ListStreams& request) const;
  /// Visits the records with a sequence in [first_sequence, end_sequence), except those of unreadable blocks.
  void visit_chunks(const StreamKey& stream, uint64_t first_sequence, uint64_t end_sequence,
                    absl::FunctionRef<void(ChunkRecord&)> visitor) const;

 private:
  /// With the number of its index file.
  using NumberedRun = std::pair<uint64_t, IndexRun>;

  /// It owns no memory, so that a journal's records cost no allocations.
  struct JournalRecord {
    ChunkIdentity identity;
    ChunkSpan span;
    bool is_committed = false;
    /// The encoded ChunkRecord's position in `encoded_records_`.
    uint32_t offset = 0;
    uint32_t byte_count = 0;
  };

  struct Stream {
    /// In order of their files.
    std::vector<NumberedRun> runs;
    /// In order of their identities.
    std::vector<JournalRecord> journal_records;
    ChunkSpan expired;
    int64_t expiry_time_s = 0;
  };

  using StreamMap = std::map<StreamKey, Stream>;

  /// Hashes and compares the keys of a StreamMap by their values.
  struct KeyFunctions {
    size_t operator()(const StreamKey* key) const;
    bool operator()(const StreamKey* left, const StreamKey* right) const { return *left == *right; }
  };

  /// Divides `records` into runs. Returns each run's span and its end index.
  static std::vector<std::pair<IndexRun, size_t>> split_into_runs(const std::vector<JournalRecord>& records);
  ByteView get_encoding(const JournalRecord& record) const {
    return ByteView(encoded_records_).subspan(record.offset, record.byte_count);
  }
  /// For these two, the caller holds the mutex.
  Stream& find_or_add_stream(const StreamKey& key);
  StreamMap::iterator erase_stream(StreamMap::iterator stream);

  void load_index_file(uint64_t number, const ArchiveFileStatus& file);
  void load_journal(const ArchiveFileStatus& file);
  /// Returns the directory and its offset.
  std::pair<IndexDirectory, uint64_t> read_directory(uint64_t number, uint64_t file_bytes) const;
  /// Returns the encoding of `block`.
  Bytes insert_chunks(const JournalBlock& block);
  /// The caller holds the mutex.
  void insert_directory(uint64_t number, uint64_t file_bytes, IndexDirectory directory);
  /// The caller holds the mutex.
  void clear_journal();
  void release_segments(const std::vector<uint64_t>& segment_ids);
  void write_expired_streams();
  void replace_file(const std::string& name, ByteView bytes);

  ArchiveFiles& files_;
  /// Guards the next three against the const methods.
  mutable std::mutex mutex_;
  StreamMap streams_;
  /// The elements of `streams_`, whose search would cost a chunk more than the rest of its indexing.
  absl::flat_hash_map<const StreamKey*, Stream*, KeyFunctions, KeyFunctions> stream_pointers_;
  Bytes encoded_records_;
  std::map<uint64_t, IndexFile> index_files_;
  uint64_t index_bytes_ = 0;
  /// For each segment, the index files and the journal that name it.
  absl::flat_hash_map<uint64_t, uint32_t> reference_counts_;
  IndexedPosition indexed_position_;
  /// The journal's, and that of the index file which replaces it.
  uint64_t journal_number_ = 1;
  /// Its size includes `unwritten_blocks_`.
  IndexFile journal_;
  uint64_t journal_payload_bytes_ = 0;
  size_t journal_chunk_count_ = 0;
  Bytes unwritten_blocks_;
};

}  // namespace eagerpipe
