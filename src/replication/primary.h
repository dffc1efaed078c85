#pragma once

#include <deque>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "base/rate_meter.h"
#include "replication/follower_link.h"
#include "replication/log_shard.h"

namespace eagerpipe::replication {

/// Gets the answers to this shard's Prepare messages and the refusals of its manifests. Their partitions are known.
class PromiseHandler {
 public:
  virtual ~PromiseHandler() = default;
  virtual void on_promise(const FollowerLink& link, const Promise& promise) = 0;
  virtual void on_refusal(const Refusal& refusal) = 0;
};

/// Leads the partitions whose elections this shard has won: synchronizes their followers, and replicates and commits
/// new entries (I5).
///
/// Every follower gets every descriptor. Writers and commits wait for the **awaited** followers, which get the payloads
/// as they arrive. These are the full holders, without those that have stalled. If none is left, a standby substitutes.
/// A stalled holder keeps its session, and gets its payloads from the disk.
class Primary final : private FollowerLinkHandler {
 public:
  Primary(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table,
          const RoutingSettings& routing);

  void set_handler(LogHandler& handler) { handler_ = &handler; }
  LogHandler& get_handler() const { return *handler_; }
  void set_promise_handler(PromiseHandler& handler) { promise_handler_ = &handler; }
  /// `handler` has its own sessions on the links, and gets all their updates and losses too.
  void set_offer_handler(FollowerLinkHandler& handler) { offer_handler_ = &handler; }
  /// Starts or continues leading, with the other holders of the map as followers. The copy has every committed entry.
  /// `silent_shard` is a follower that is known to be stalled, or invalid. `handover` is the request that has made
  /// this shard the primary, if any.
  void start_term(PartitionId partition, uint32_t term, ShardId silent_shard, const std::optional<Handover>& handover);
  /// Commits nothing more in the present term. The role keeps the partition, because this shard may win the next.
  void suspend_term(PartitionId partition);
  void stop_leading(PartitionId partition);
  /// The link to any listed process, which a candidate shares with the sessions that follow its election.
  std::shared_ptr<FollowerLink> get_link(const Holder& holder) { return links_.get_link(holder); }
  SessionId create_session_id() { return next_session_++; }
  void handle_disk_progress();
  /// Reconnects, repeats rejected sessions, sends heartbeats, measures delays, and replaces stalled and slow holders.
  /// `write_delay` is that of this shard's disk.
  void run_tick(Duration write_delay);
  void report_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate);
  /// Needs `report.disk_error`.
  void add_to_report(LogReport& report) const;

  bool is_acquired(PartitionId partition) const { return partitions_[partition].is_acquired; }
  bool is_leading(PartitionId partition) const { return get_term(partition) != 0; }
  uint32_t get_term(PartitionId partition) const { return partitions_[partition].term; }
  bool is_handing_over(PartitionId partition) const { return pending_handovers_.contains(partition); }
  /// Whether the process on `link` is a follower in the present term.
  bool is_follower(PartitionId partition, const FollowerLink& link) const;
  /// How often a standby has begun to substitute for a backup.
  uint64_t get_substitution_count() const { return substitution_count_; }
  /// How often a standby and a backup have exchanged their duties.
  uint64_t get_exchange_count() const { return exchange_count_; }
  uint64_t get_hedged_bytes() const { return hedged_bytes_; }
  /// The delay that this shard's thread, ports and disk have recently added to its commits.
  Duration get_shard_delay() const { return shard_delay_; }
  /// Invalid unless the partition has one backup and one standby, and that backup has every payload.
  ShardId find_complete_backup(PartitionId partition) const;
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
  std::optional<TimePoint> find_substitution_time(PartitionId partition) const {
    return partitions_[partition].substitution_time;
  }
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
    bool is_standby = false;
    bool is_awaited = false;
    /// It has stopped answering, and has not yet made progress for long enough again.
    bool is_stalled = false;
    uint32_t progress_tick_count = 0;
    /// For how many ticks the follower has owed the acknowledgment of `probe_index`.
    EntryIndex probe_index = 0;
    uint32_t probe_tick_count = 0;
    /// A new backup's backfill waits until this time for the role's checkpoints, which release most of its entries.
    TimePoint backfill_time;

    PayloadScope get_scope() const {
      return !is_standby ? PayloadScope::kAll : is_awaited ? PayloadScope::kUncommitted : PayloadScope::kNone;
    }
    bool is_streaming() const { return session && session->is_streaming && !session->has_ended; }
    bool is_writable() const { return is_streaming() && link->is_writable(); }
  };

  struct Partition {
    /// 0 unless this shard is the primary.
    uint32_t term = 0;
    bool is_suspended = false;
    bool is_acquired = false;
    /// The tail is committed, and the role is told in a later step.
    bool is_acquisition_queued = false;
    /// The role has read some of the entries.
    bool is_loading = false;
    /// Null until this term's partition record is durable.
    std::optional<EntryIndex> durable_index;
    /// The standbys are last. They are the map's, unless a handover or a slow backup has changed the duties.
    absl::InlinedVector<Replica, 2> replicas;
    RateMeter<PartitionLoad::kTimeConstant / 1ms> byte_rate;
    TimePoint acquisition_time;
    /// The payload bytes of this round so far, the rate of the previous round, and the mean of several seconds.
    uint64_t round_bytes = 0;
    double recent_byte_rate = 0;
    double usual_byte_rate = 0;
    HolderTrials trials;
    /// At the latest report of a lag, that stream had most of the partition's bytes.
    bool has_dominant_stream = false;
    /// Its stream lags, and neither follower promises to be faster.
    bool needs_other_standby = false;
    /// Of the latest request for a proof of leadership, and of the latest one that is answered.
    TimePoint proof_request_time;
    TimePoint proof_time;
    std::optional<TimePoint> substitution_time;

    auto get_awaited_replicas() const { return replicas | std::views::filter(&Replica::is_awaited); }
    void count_payload(size_t byte_count, TimePoint now) {
      byte_rate.add(static_cast<double>(byte_count), now);
      round_bytes += byte_count;
    }
    /// `byte_rate` without the bias from its start at zero.
    double estimate_byte_rate(TimePoint now) const;
    bool may_move() const { return is_acquired && !is_suspended && has_backup_and_standby(); }
    bool has_backup_and_standby() const {
      return replicas.size() == 2 && !replicas[0].is_standby && replicas[1].is_standby;
    }
  };

  /// `index` is durable once `position` is.
  struct UnsyncedIndex {
    LogPosition position = 0;
    PartitionId partition = 0;
    uint32_t term = 0;
    EntryIndex index = 0;
  };

  struct PendingHandover {
    bool keeps_payloads = false;
    TimePoint time;
  };

  struct WatchedEntry {
    TimePoint time;
    PartitionId partition = 0;
    EntryIndex index = 0;
  };

  void on_update(const FollowerLink& link, const FollowerUpdate& update) override;
  void on_link_ready(FollowerLink& link) override;
  void on_manifest_listed(PartitionId partition) override { advance_commit(partition); }
  void on_link_lost(FollowerLink& link) override;

  void prefetch_commits(std::span<const Acknowledgment> acknowledgments) const;
  void apply_acknowledgment(const Acknowledgment& acknowledgment);
  const PartitionInfo& get_assignment(PartitionId partition) const { return (context_.map.get().*table_)[partition]; }
  /// Throws FormatError if the partition is unknown.
  void check_partition(PartitionId partition) const;
  void start_session(PartitionId partition, Replica& replica);
  /// Null if the session has ended.
  Replica* find_replica(PartitionId partition, SessionId session);
  void send_missing_entries(Replica& replica, const MissingEntries& missing);
  void start_due_backfill(PartitionId partition, Replica& replica);
  /// Gives the entry the next index, and adds it to this shard's copy.
  EntryPointer store_entry(PartitionId partition, PayloadWriter& payload, const EntryHeader& header);
  /// Gives a new entry to a follower that does not get it from a writer.
  static void queue_entry(Replica& replica, const EntryPointer& entry);
  void await_sync(PartitionId partition);
  void advance_commit(PartitionId partition);
  void queue_acquisition(PartitionId partition);
  void send_term_checks(PartitionId partition);
  void advance_proof(PartitionId partition, TimePoint time);
  void review_followers(PartitionId partition);
  /// Decides which followers are awaited, and starts the sessions that this needs.
  void choose_followers(PartitionId partition);
  void free_redundant_payloads(PartitionId partition);
  Duration get_hedge_delay() const;
  /// Hedges the new entry unless it commits in time.
  void watch_entry(const Entry& entry);
  void start_hedge_timer();
  void review_watched_entries();
  void hedge_entries(PartitionId partition, EntryIndex late_index);
  void decay_hedge_budget();
  /// Whether the backlog of a failure may explain this shard's queues.
  bool is_catching_up() const;
  void review_delays(Duration write_delay);
  /// Runs one round for the partitions whose backup is on `backup_link`, or for all if that is null.
  void move_partitions(const FollowerLink* backup_link, absl::FunctionRef<bool(PartitionId)> try_move);
  bool try_leave_backup(PartitionId partition);
  bool try_leave_this_shard(PartitionId partition);
  void end_round();
  /// Replaces the holder that limits a lagging stream by one that is, or may be, faster.
  void relieve_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate);
  PartitionLag get_reported_lag(PartitionId partition) const;
  bool may_hand_over(PartitionId partition) const;
  /// The standby becomes the successor's backup unless `keeps_payloads`.
  bool try_hand_over(PartitionId partition, bool keeps_payloads);
  /// Asks the backups to campaign for the pending handovers that the role has prepared, or that are overdue.
  void continue_handovers();
  /// Whether `replica` answers, and its node may get more work.
  bool is_usable(const Replica& replica) const;
  bool may_become_backup(PartitionId partition, const Replica& standby) const;
  /// Makes the standby the backup. The former backup keeps its payloads, so each of them still has two copies.
  bool try_exchange_followers(PartitionId partition);
  void measure_followers();
  void probe_replica(PartitionId partition, Replica& replica);
  /// Continues transfers, and then wakes the role.
  void resume_work();

  const ShardContext context_;
  LogStore& store_;
  const PartitionTable table_;
  LogHandler* handler_ = nullptr;
  PromiseHandler* promise_handler_ = nullptr;
  FollowerLinkHandler* offer_handler_ = nullptr;
  Task resume_task_;
  TransferContext transfers_;
  FollowerLinkSet links_;
  std::vector<Partition> partitions_;
  /// Those with a term, so that no periodic work grows with the cluster.
  std::set<PartitionId> led_partitions_;
  /// The latest report of each partition that lags, and its time.
  std::map<PartitionId, std::pair<PartitionLag, TimePoint>> lags_;
  std::deque<UnsyncedIndex> unsynced_indexes_;
  SessionId next_session_ = 1;
  uint64_t substitution_count_ = 0;
  uint64_t exchange_count_ = 0;
  uint64_t tick_count_ = 0;
  const bool moves_partitions_;
  FadingDelay write_delay_;
  Duration shard_delay_{};
  Slowness slowness_;
  /// When this shard last took a partition from a failed primary.
  std::optional<TimePoint> takeover_time_;
  std::map<PartitionId, PendingHandover> pending_handovers_;
  /// What an entry takes on this shard's typical link.
  Duration usual_commit_delay_{};
  const bool has_hedging_;
  /// In the order of their times.
  std::deque<WatchedEntry> watched_entries_;
  double hedge_budget_bytes_ = 0;
  /// What the budget would be without any hedge.
  double hedge_income_bytes_ = 0;
  uint64_t hedged_bytes_ = 0;
  TimePoint hedge_due_time_;
  Timer hedge_timer_{context_.loop, [this] { review_watched_entries(); }};
  /// They outlast this shard's terms, because a partition may come back.
  std::map<PartitionId, MoveBackoff> move_backoffs_;
  /// The role gets on_log_writable as soon as the store is writable.
  bool is_role_awaiting_disk_ = false;
};

}  // namespace eagerpipe::replication
