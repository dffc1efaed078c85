#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include <absl/container/flat_hash_set.h>

#include "base/containers.h"
#include "base/ring_queue.h"
#include "protocol/consumer_messages.h"
#include "routing/role.h"
#include "sink/result_space.h"
#include "sink/sink_entries.h"
#include "sink/trim_blocks.h"

namespace eagerpipe {

class ResultPartition;
class SinkRoute;
struct TenantResults;

/// A stream is idle, and in its partition's list of those, while it has neither a route nor a retained result.
struct SinkStream : WaitListHook<> {
  uint64_t id = 0;
  StreamInfo info;
  TenantAccount* tenant = nullptr;
  /// Null until the stream's first result.
  TenantResults* results = nullptr;
  /// Routes of older epochs are refused.
  StreamEpoch epoch;
  /// The position after the entries in the log, committed or not, and the stored prefix of the result there.
  ResultPosition appended;
  ResultPrefix prefix;
  ResultPosition committed;
  /// The position in the newest stream entry. A result from there on may be released only after a newer entry.
  ResultPosition logged;
  /// The position after the newest result entry that this primary has seen. A result beyond it follows lost ones.
  std::optional<ResultPosition> expected;
  bool is_ended = false;
  /// This primary has appended a result of it.
  bool has_new_result = false;
  /// Its entry is not a released one that has reappeared: it has had a route on this primary, or was loaded with a
  /// result that no trim covers, or with an entry that is newer than the fence by its index or its epoch.
  bool is_unreleased = false;
  /// A route on this primary has begun a new result. That precedes the comparison's checkpoint only if it has failed.
  bool is_compared = false;
  /// Unless it is kAnalysisRevision, the next replay needs the stored results.
  uint32_t analysis_revision = 0;
  /// The highest of its routes.
  uint32_t pipeline_version = 0;
  /// Earlier results of this identifier have lost their stream entry in a recovery. They count as lost for good,
  /// because ingress has been told a position without them.
  EntryIndex first_index = 0;
  /// Of its newest stream entry in the log, committed or not; 0 if there is none.
  EntryIndex entry_index = 0;
  /// Of the chunk at `appended` when the latest route opened, or of the newest result since; 0 if it is unknown. The
  /// stream's entry has it too, because a recovery or a deletion can leave none of the results.
  uint64_t origin_id = 0;
  /// How often the next result has lost an unfinished piece to a suspension.
  uint32_t abandoned_piece_count = 0;
  /// The log space of the result entries that are appended and not released.
  uint64_t retained_bytes = 0;
  /// When the stream became idle, or was last offered to ingress as finished.
  TimePoint idle_time;
  SinkRoute* route = nullptr;
};

struct ResultRecord {
  EntryIndex index;
  SinkStream* stream;
  uint64_t sequence;
  /// The sum of byte_count over this tenant's earlier results.
  uint64_t tenant_offset;
  uint64_t result_offset;
  uint64_t origin_id;
  uint32_t byte_count;
  uint32_t wall_time_s;
  uint32_t piece_index;
  bool is_last;
  bool is_partial;
  bool continues_line;
  bool follows_lost_results : 1;
  bool has_start_index : 1;

  bool is_piece() const { return is_partial || piece_index > 0; }
};

/// One tenant's committed results in one partition. It exists at least as long as the tenant has streams there.
struct TenantResults {
  TenantAccount* account = nullptr;
  std::deque<ResultRecord> records;
  /// The next record's tenant_offset.
  uint64_t end_offset = 0;
  /// This partition's part of TenantAccount::unread_bytes.
  uint64_t unread_bytes = 0;
  /// The records up to each index had been committed by all consumers by that time, at which their retention starts.
  std::map<EntryIndex, TimePoint> read_times;
};

/// The state of a sink partition on its primary, which is a function of its live entries (sink_entries.h). Apart from
/// loading and describe_deleted_stream, no method takes time in proportion to the stored results or streams (I14).
class ResultPartition : public WaitListHook<> {
 public:
  /// What a committed entry has changed.
  struct Commit {
    SinkStream* stream = nullptr;
    /// Null for other entries. It is valid until the next release.
    const ResultRecord* result = nullptr;
    /// The result's bytes, or empty if they must be read from the log.
    Slice cached_payload;
    uint64_t consumer_id = 0;
    bool has_new_gap = false;
  };

  /// The members that appending and committing a result use are within this many bytes.
  static constexpr size_t kHotBytes = 96;

  ResultPartition(const ShardContext& context, ReplicatedLog& log, TenantAccounts& accounts, PartitionId id);

  /// As LogHandler::load_partition. Until it has returned true, only `close` may be called.
  bool load_entries(size_t max_count);

  PartitionId get_id() const { return id_; }
  /// Loads what the commit of the oldest uncommitted results needs; see base/prefetch.h.
  void prefetch_for_commit(size_t depth) const;
  Commit apply(const EntryView& entry);
  EntryIndex get_committed_index() const { return committed_index_; }
  /// Takes the partition out of its tenants' accounts. Only the destructor may follow.
  void close();
  size_t count_results_and_streams() const;

  // Writing.

  void prefetch_for_append() const { uncommitted_results_.prefetch_slot(uncommitted_results_.size()); }
  SinkStream* find_stream(uint64_t stream_id);
  SinkStream& get_stream(uint64_t stream_id, const StreamInfo& info);
  /// Like get_stream. A new stream has ended if it is a released one that a recovery of ingress has brought back.
  SinkStream& get_route_stream(const RouteOpen& open);
  size_t get_stream_count() const { return streams_.size(); }
  /// Routes up to this epoch are refused, whatever their stream.
  StreamEpoch get_fence() const { return fence_.epoch; }
  void set_route(SinkStream& stream, SinkRoute* route);
  /// Returns 0 if the log cannot take the entry now.
  EntryIndex append_stream_entry(SinkStream& stream);
  /// Finishes `writer`, which has `byte_count` bytes. It sets the stream, position and time of `entry`.
  void append_result(SinkStream& stream, EntryWriter& writer, uint64_t byte_count, ResultEntry entry,
                     const Slice& cached_payload);
  /// Appends the stream's next result. Returns false if a holder is too full.
  bool append_whole_result(SinkStream& stream, const Slice& payload, bool is_last, uint64_t origin_id);
  /// Returns `payload` in Reserve::kForward, or nothing if that is full.
  Slice cache_payload(const Slice& payload) const;

  // Reading. An empty `tenant` stands for all tenants.

  /// The first committed result after `index`. It is valid until the next commit or release.
  const ResultRecord* find_next_result(const std::string& tenant, EntryIndex index) const;
  ResultHeader describe_result(const ResultRecord& result) const;
  /// The deletion or recovery with the lowest cursor after `index`.
  std::optional<ResultsMissing> find_next_gap(const std::string& tenant, EntryIndex index) const;
  /// Adds what a reader of the streams with `name` needs to tell whether `deletion` has taken any of their results.
  /// `tenant` is empty for all.
  void describe_deleted_stream(const std::string& tenant, const std::string& name, ResultsMissing& deletion) const;
  /// Whether `index` is one that the partition has skipped at a start from its disks. A reader with that cursor has had
  /// results that those disks lack, as after a restore from a backup, and may lack some with lower indexes.
  bool is_rolled_back(const std::string& tenant, EntryIndex index) const;
  /// Returns the notice for such an index that no gap follows. Its cursor passes no result of `tenant`, and is not
  /// rolled back.
  ResultsMissing report_rollback(const std::string& tenant, EntryIndex index);
  /// The lost results of `result`'s stream that directly precede it.
  std::optional<ResultsMissing> find_lost_results(const ResultRecord& result) const;
  EntryIndex get_cursor(uint64_t consumer_id) const;
  /// Returns false if the log cannot take the entry now.
  bool append_cursor(uint64_t consumer_id, EntryIndex index);
  /// Adds each consumer's unread payload bytes to `counts`, by tenant and consumer identifier.
  void count_unread_bytes(std::map<std::string, std::map<uint64_t, uint64_t>>& counts) const;
  /// Recomputes the tenants' accounts after a change of the consumers.
  void update_accounts();

  // Releasing. What the log cannot take now is left for a later call.

  /// Releases the cursors of deleted consumers, and up to `max_count` results that all consumers have committed at
  /// least `retention` ago, up to `max_index`. Returns the number of results.
  size_t release_results(Duration retention, EntryIndex max_index, size_t max_count);
  bool has_idle_stream(Duration min_idle_time);
  /// Returns up to `max_count` streams that have been idle for `min_idle_time`, and restarts their idle time.
  std::vector<uint64_t> take_idle_streams(Duration min_idle_time, size_t max_count);
  void release_streams(const FinishedStreams& finished);
  /// Appends the entries of open streams without a retained result again, if a fence has followed them. Only that order
  /// tells the next primary that they are unreleased. Returns how many it has examined, at most `max_count`.
  size_t renew_stream_entries(size_t max_count);

  /// Logs the latest recovery of the ingress partition, unless that is done or the log cannot take the entry now.
  void record_ingress_recovery();
  /// Every few seconds, returns the next `max_count` streams that have neither a route nor their last result.
  std::vector<uint64_t> take_unrouted_streams(size_t max_count);
  /// Whether take_unrouted_streams has yet to return all of them. The partition's disks may have been a snapshot from
  /// another time than those of ingress, which then never ends some streams.
  bool needs_unrouted_scan() const { return needs_unrouted_scan_; }
  void restart_unrouted_scan();

 private:
  struct UncommittedResult {
    SinkStream* stream = nullptr;
    Slice cached_payload;
  };
  using Records = std::deque<ResultRecord>;

  /// The index above which the current history continued when the map's `offset` was set.
  EntryIndex get_start_index(uint64_t PartitionInfo::*offset) const;
  void load_entry(const EntryView& entry);
  void load_trims(const EntryView& entry);
  void load_result(const EntryView& entry);
  void bound_old_trims();
  /// Logs a recovery of ingress if the new `stream` has the name and generation of one from before the last start from
  /// disks: ingress was restored from earlier ones. Returns false if the log cannot take that entry now.
  bool record_generation_reuse(const StreamInfo& stream);
  bool append_ingress_recovery(uint64_t history);
  /// Completes `entry`. The header's metadata is valid until this thread's next call.
  EntryHeader make_result_header(const SinkStream& stream, ResultEntry& entry) const;
  void record_appended(SinkStream& stream, const ResultEntry& entry, uint64_t byte_count, Slice cached_payload);
  const ResultRecord& add_record(SinkStream& stream, const EntryView& entry, const ResultEntry& result);
  /// The index up to which all of the tenant's consumers have committed; 0 if it has none.
  EntryIndex get_read_index(const TenantAccount& account) const;
  void set_unread_bytes(TenantResults& results, uint64_t unread_bytes);
  StreamEpoch find_known_creation_epoch(const FinishedStreams& finished) const;
  void erase_stream(const SinkStream& stream);
  void update_idle_list(SinkStream& stream);
  EntryIndex append_entry(EntryHeader header);
  /// Whether the stream's results are kept beyond their retention, for the comparison with a replay.
  bool awaits_comparison(const SinkStream& stream) const;
  size_t trim_results(const std::string& tenant, TenantResults& results, Duration retention, EntryIndex max_index,
                      size_t max_count);
  static Records::const_iterator find_after(const Records& records, EntryIndex index);
  static uint64_t count_bytes_from(const Records& records, const Records::const_iterator& first);

  const ShardContext& context_;
  ReplicatedLog& log_;
  TenantAccounts& accounts_;
  PartitionId id_;
  /// In index order.
  RingQueue<UncommittedResult, 8> uncommitted_results_;
  EntryIndex committed_index_ = 0;
  /// The index at which the latest recovery has started a new history; 0 if there was none.
  EntryIndex recovery_index_ = 0;
  /// How far the two passes of load_entries have come.
  EntryIndex loaded_index_ = 0;
  EntryIndex loaded_result_index_ = 0;
  FenceEntry fence_;
  EntryIndex fence_index_ = 0;
  /// Between them they have every stream of renew_stream_entries: those that it has examined since the newest fence,
  /// and the others.
  std::set<uint64_t> renewed_stream_ids_;
  std::set<uint64_t> unrenewed_stream_ids_;
  /// Of the streams from before the last start from disks, unless a recovery of ingress has been logged since.
  absl::flat_hash_set<size_t> earlier_stream_hashes_;
  /// The ingress history in the newest appended entry, and the index of the newest committed one.
  uint64_t ingress_history_ = 0;
  EntryIndex ingress_recovery_index_ = 0;
  /// The ResultHeader::start_index of each loaded result. The last is that of new ones.
  std::set<EntryIndex> start_indexes_{0};
  /// The cursors of report_rollback that precede no result, oldest first.
  std::vector<EntryIndex> notice_cursors_;
  /// When take_unrouted_streams continues, and from which identifier.
  TimePoint unrouted_scan_time_;
  uint64_t unrouted_scan_id_ = 0;
  bool needs_unrouted_scan_ = false;
  std::optional<TimePoint> first_route_time_;
  /// In the order of their idle times.
  WaitList<SinkStream> idle_streams_;
  std::map<uint64_t, SinkStream> streams_;
  /// This partition's part of each TenantAccount::stream_entry_bytes, by tenant.
  std::map<std::string, uint64_t> stream_entry_bytes_;
  /// By tenant.
  std::map<std::string, TenantResults> results_;
  /// The newest trim of each tenant, by its tenant key.
  std::map<uint64_t, TrimEntry> trims_;
  TrimBlocks trim_blocks_;
  /// The index of the newest trim of version 0.1.0, which may have deleted any earlier result.
  EntryIndex old_trim_index_ = 0;
  /// The highest index of a trim or recovery. A reader from there on misses nothing.
  EntryIndex last_gap_index_ = 0;
  /// By the index of a result that follows lost ones, the first lost sequence.
  std::map<EntryIndex, uint64_t> first_lost_sequences_;
  /// By consumer identifier.
  std::map<uint64_t, EntryIndex> cursors_;
  std::map<uint64_t, EntryIndex> uncommitted_cursors_;
};

}  // namespace eagerpipe
