#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ring_queue.h"
#include "sink/cursor_table.h"
#include "sink/stream_table.h"
#include "sink/tenant_results.h"

namespace eagerpipe {

/// The state of a sink partition on its primary, which is a function of its live entries (sink_entries.h). Apart from
/// loading and describe_deleted_stream, no method takes time in proportion to the stored results or streams (I14).
class ResultPartition : public WaitListHook<> {
 public:
  /// What a committed entry has changed.
  struct Commit {
    SinkStream* stream = nullptr;
    /// Null for other entries.
    std::optional<ResultRecord> result;
    /// The result's bytes, or empty if they must be read from the log.
    Slice cached_payload;
    uint64_t consumer_id = 0;
    bool has_new_gap = false;
  };

  /// The members that appending and committing a result use are within this many bytes.
  static constexpr size_t kHotBytes = 128;

  ResultPartition(const ShardContext& context, ReplicatedLog& log, TenantAccounts& accounts, PartitionId id);

  /// As LogHandler::load_partition. Until it has returned true, only `close` may be called.
  bool load_entries(size_t max_count);

  PartitionId get_id() const { return log_.id; }
  /// Loads what the commit of the oldest uncommitted results needs; see base/prefetch.h.
  void prefetch_for_commit(size_t depth) const;
  Commit apply(const EntryView& entry);
  EntryIndex get_committed_index() const { return log_.committed_index; }
  /// Takes the partition out of its tenants' accounts. Only the destructor may follow.
  void close();
  size_t count_blocks_and_streams() const;
  StreamTable& get_streams() { return streams_; }
  ResultGaps& get_gaps() { return gaps_; }
  CursorTable& get_cursors() { return cursors_; }
  EntryIndex get_cursor(uint64_t consumer_id) const { return cursors_.get_cursor(consumer_id); }

  // Writing.

  void prefetch_for_append() const { uncommitted_results_.prefetch_slot(uncommitted_results_.size()); }
  /// Finishes `writer`, which has `byte_count` bytes. It sets the stream, position and time of `entry`.
  void append_result(SinkStream& stream, EntryWriter& writer, uint64_t byte_count, ResultEntry entry,
                     const Slice& cached_payload);
  /// Appends the stream's next result. Returns false if a holder is too full.
  bool append_whole_result(SinkStream& stream, const Slice& payload, bool is_last, uint64_t origin_id);
  /// Returns `payload` in Reserve::kForward, or nothing if that is full.
  Slice cache_payload(const Slice& payload) const;

  // Reading. An empty `tenant` stands for all tenants.

  /// The first committed result after `index`.
  std::optional<ResultRecord> find_next_result(const std::string& tenant, EntryIndex index) const;
  ResultHeader describe_result(const ResultRecord& result) const;
  /// Adds what a reader of the streams with `name` needs to tell whether `deletion` has taken any of their results.
  /// `tenant` is empty for all.
  void describe_deleted_stream(const std::string& tenant, const std::string& name, ResultsMissing& deletion) const;
  /// Whether `index` is one that the partition has skipped at a start from its disks. A reader with that cursor has had
  /// results that those disks lack, as after a restore from a backup, and may lack some with lower indexes.
  bool is_rolled_back(const std::string& tenant, EntryIndex index) const;
  /// The lost results of `result`'s stream that directly precede it.
  std::optional<ResultsMissing> find_lost_results(const ResultRecord& result) const;
  /// Adds each consumer's unread payload bytes to `counts`, by tenant and consumer identifier.
  void count_unread_bytes(std::map<std::string, std::map<uint64_t, uint64_t>>& counts) const;
  /// Recomputes the tenants' accounts after a change of the consumers.
  void update_accounts();

  // Releasing. What the log cannot take now is left for a later call.

  /// Whether the results since the last release_results are a noticeable part of the retained ones. A release costs a
  /// log entry, so this bounds its cost per result, and also the space that expired results take.
  bool is_release_due() const { return added_bytes_ > retained_bytes_ / kRetainedBytesPerAddedByte; }
  /// Releases the cursors of deleted consumers, and up to `max_count` results that all consumers have committed at
  /// least `retention` ago, up to `max_index`. Returns the number of results.
  size_t release_results(Duration retention, EntryIndex max_index, size_t max_count);

 private:
  static constexpr uint64_t kRetainedBytesPerAddedByte = 8;

  struct UncommittedResult {
    /// It lacks the index.
    ResultRecord record;
    Slice cached_payload;
  };

  void load_entry(const EntryView& entry);
  void load_result(const EntryView& entry);
  void complete_loading();
  /// Completes `entry`. The header's metadata is valid until this thread's next call.
  EntryHeader make_result_header(const SinkStream& stream, ResultEntry& entry) const;
  void record_appended(SinkStream& stream, const ResultEntry& entry, uint64_t byte_count, Slice cached_payload);
  void add_record(ResultRecord& record);
  /// Whether the stream's results are kept beyond their retention, for the comparison with a replay.
  bool awaits_comparison(const SinkStream& stream) const;
  size_t trim_results(const std::string& tenant, TenantResults& results, EntryIndex max_index, size_t max_count);
  /// Releases those of deleted tenants, which get no further trim that would.
  void release_reappeared_results();

  PartitionLog log_;
  /// In index order.
  RingQueue<UncommittedResult, 8> uncommitted_results_;
  /// The log space of the committed results, and of those since the last release_results.
  uint64_t retained_bytes_ = 0;
  uint64_t added_bytes_ = 0;
  ResultGaps gaps_{log_};
  CursorTable cursors_;
  /// By tenant.
  std::map<std::string, TenantResults> results_;
  StreamTable streams_;
  /// How far the two passes of load_entries have come.
  EntryIndex loaded_index_ = 0;
  EntryIndex loaded_result_index_ = 0;
  /// The ResultHeader::start_index of each loaded result. The last is that of new ones.
  std::set<EntryIndex> start_indexes_{0};
  /// By the index of a result that follows lost ones, the first lost sequence.
  std::map<EntryIndex, uint64_t> first_lost_sequences_;
  /// The keys of released results that have reappeared without their streams.
  std::set<uint64_t> reappeared_keys_;
};

}  // namespace eagerpipe
