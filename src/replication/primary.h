#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/rate_meter.h"
#include "replication/follower_link.h"
#include "replication/log_report.h"
#include "replication/replicated_log.h"

namespace eagerpipe::replication {

/// Leads the partitions of which the map makes this shard the primary: synchronizes their followers, replicates new
/// entries, and commits an entry when every holder has it on disk (I5).
class Primary final : private FollowerLinkHandler {
 public:
  /// The period of run_tick.
  static constexpr Duration kTickInterval = 100ms;

  Primary(const ShardContext& context, LogStore& store, StepQueue& steps, size_t partition_count,
          TrafficClass backfill_class);

  void set_handler(LogHandler& handler) { handler_ = &handler; }
  /// Starts, continues or, with null, stops leading the partition.
  void apply_assignment(PartitionId partition, const PartitionInfo* assignment);
  void handle_disk_progress();
  /// Reconnects, repeats rejected sessions, sends waiting commits and measures delays.
  void run_tick();
  void report_lag(PartitionId partition, PartitionLag lag);
  /// Needs `report.disk_error`.
  void add_to_report(LogReport& report) const;

  bool is_acquired(PartitionId partition) const { return partitions_[partition].is_acquired; }
  uint32_t get_epoch(PartitionId partition) const { return partitions_[partition].epoch; }
  /// Loads what an entry or a commit needs, at depths 0 and 1. `partition` may be unknown.
  void prefetch_partition(PartitionId partition, size_t depth) const;
  TimePoint request_leadership_proof(PartitionId partition);
  bool is_writable(PartitionId partition);
  LogUsage get_usage(PartitionId partition) const;
  void set_space_claim(PartitionId partition, const SpaceClaim& claim);
  /// Of the partition's followers.
  SpaceClaim get_highest_claim(PartitionId partition) const;
  bool is_follower_stalled(PartitionId partition, Duration min_duration) const;
  Duration get_replication_delay(PartitionId partition) const;
  Duration get_replication_queue_delay(PartitionId partition) const;
  /// The standing delay that more than half of the links in use reach. One slow follower of several cannot raise it.
  Duration get_follower_delay() const;
  bool has_space(PartitionId partition, uint64_t charge_bytes, SpaceClass space) const;
  std::unique_ptr<EntryWriter> begin_entry(PartitionId partition, size_t payload_bytes, SpaceClass space);
  EntryIndex append_entry(PartitionId partition, const Slice& payload, const EntryHeader& header, SpaceClass space);

 private:
  class Writer;

  /// One follower of one partition.
  struct Replica {
    std::shared_ptr<FollowerLink> link;
    /// Null while the link is closed, and from a rejection to the next tick.
    std::shared_ptr<Session> session;
    /// The map does not yet show that both have this epoch's entries.
    bool needs_report = false;
    /// For how many ticks the follower has owed the acknowledgment of `probe_index`.
    EntryIndex probe_index = 0;
    uint32_t probe_tick_count = 0;
    /// Of the latest EpochCheck that the follower has returned.
    TimePoint epoch_check_time;

    bool is_streaming() const { return session && session->is_streaming && !session->has_ended; }
    bool is_writable() const { return is_streaming() && link->is_writable(); }
  };

  struct Partition {
    /// 0 unless this shard is the primary.
    uint32_t epoch = 0;
    bool is_acquired = false;
    /// The tail is committed, and the role is told in a later step.
    bool is_acquisition_queued = false;
    /// The role has read some of the entries.
    bool is_loading = false;
    /// Null until this epoch's partition record is durable.
    std::optional<EntryIndex> durable_index;
    absl::InlinedVector<Replica, 1> replicas;
    RateMeter<PartitionLoad::kTimeConstant / 1ms> byte_rate;
    /// Of the latest request for a proof of leadership, and of the latest one that is answered.
    TimePoint proof_request_time;
    TimePoint proof_time;
  };

  /// `index` is durable once `position` is.
  struct UnsyncedIndex {
    LogPosition position = 0;
    PartitionId partition = 0;
    uint32_t epoch = 0;
    EntryIndex index = 0;
  };

  void on_update(const FollowerLink& link, const FollowerUpdate& update) override;
  void on_link_lost(FollowerLink& link) override;

  void prefetch_commits(std::span<const Acknowledgment> acknowledgments) const;
  void apply_acknowledgment(const Acknowledgment& acknowledgment);
  void start_epoch(PartitionId partition, const PartitionInfo& assignment);
  void start_session(PartitionId partition, Replica& replica);
  /// Null if the session has ended.
  Replica* find_replica(PartitionId partition, SessionId session);
  void send_missing_entries(Replica& replica, const MissingEntries& missing);
  /// Gives the entry the next index, and adds it to this shard's copy.
  EntryPointer store_entry(PartitionId partition, PayloadWriter& payload, const EntryHeader& header);
  void await_sync(PartitionId partition);
  void advance_commit(PartitionId partition);
  void queue_acquisition(PartitionId partition);
  void send_epoch_checks(PartitionId partition);
  void advance_proof(PartitionId partition);
  void measure_followers();
  void probe_replica(PartitionId partition, Replica& replica);
  /// Continues transfers, and then wakes the role.
  void resume_work();

  const ShardContext context_;
  LogStore& store_;
  LogHandler* handler_ = nullptr;
  Task resume_task_;
  TransferContext transfers_;
  FollowerLinkSet links_;
  std::vector<Partition> partitions_;
  /// The latest report of each partition that lags, and its time.
  std::map<PartitionId, std::pair<PartitionLag, TimePoint>> lags_;
  std::deque<UnsyncedIndex> unsynced_indexes_;
  SessionId next_session_ = 1;
  /// The role gets on_log_writable as soon as the store is writable.
  bool is_role_awaiting_disk_ = false;
};

}  // namespace eagerpipe::replication
