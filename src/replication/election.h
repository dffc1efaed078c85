#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "replication/follower.h"
#include "replication/primary.h"
#include "replication/primary_announcer.h"
#include "replication/restore_source.h"
#include "replication/restorer.h"

namespace eagerpipe::replication {

/// Decides with the other holders which of them leads each active partition (I6).
///
/// A candidate asks the listed processes to promise its term. It needs one of two quorums:
///
/// - All listed nodes but one, where a node that has restarted counts as silent (I7). Each committed payload is on two
///   listed nodes, so the quorum has one of them, and no earlier primary is left with a follower. The candidate then
///   takes the latest log of the quorum, and fetches the payloads that it lacks.
/// - If it is the primary already, one of its followers that has promised no other shard since. Every quorum of a
///   successor would have included one of the two.
///
/// Promises are not stored, because a restarted process has a new incarnation, which only a later epoch lists. What an
/// election cannot decide, such as a restart of several holders, goes to the controller's comparison of all copies.
class Election final : public VoteHandler, public PromiseHandler {
 public:
  Election(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table, Primary& primary,
           Follower& follower, Restorer& restorer, RestoreSource& source);

  /// Follows the map. Unless `may_vote`, this shard takes no part in the partition's epoch.
  void apply_assignment(PartitionId partition, bool may_vote);
  /// Handles the messages that had to wait. Call it after the assignments of a new map.
  void retry_waiting_messages();
  /// Detects silent primaries, and repeats the requests of the candidacies.
  void run_tick();
  void add_to_report(LogReport& report) const;
  /// As ReplicatedLog::get_primary_hint.
  PrimaryHint get_primary_hint(PartitionId partition) const;
  /// The elections that this shard has won although the map names another primary.
  uint64_t get_takeover_count() const { return takeover_count_; }
  /// The elections that it has won because a slow primary asked for them. They are no takeovers.
  uint64_t get_handover_count() const { return handover_count_; }

 private:
  /// A voter stops protecting its primary after this many ticks without a message.
  static constexpr uint32_t kVoterTimeoutTicks = 3;
  /// After this many ticks without progress, a candidate with a quorum starts again, and the first holder asks the
  /// controller to compare the copies.
  static constexpr uint32_t kProgressTimeoutTicks = 20;

  enum class Membership : uint8_t { kNone, kRetired, kHolder };

  struct Partition {
    /// The epoch to which `membership` applies.
    uint32_t epoch = 0;
    Membership membership = Membership::kNone;
    /// This shard acknowledges no lower term.
    uint32_t promised_term = 0;
    ShardId promised_shard;
    /// As Promise::rival_term, for `promised_shard`.
    uint32_t rival_term = 0;
    /// The highest term that this shard has bid, or that a voter has required. No term is bid twice, because a late
    /// promise would then be judged by a later listing than the one that it was given under.
    uint32_t highest_term = 0;
    /// The highest term of the epoch that this shard has promised or heard of as won, and whose owner it tells clients.
    uint32_t announced_term = 0;
    bool has_primary_changed = false;
    /// `promised_shard`, which may be this one, has won `promised_term`.
    bool has_primary = false;
    /// `promised_shard` has its quorum, and fetches from this copy.
    bool is_offering = false;
    /// A quorum could not complete this copy, so another candidacy would not either.
    bool is_blocked = false;
    bool is_step_down_queued = false;
    /// This shard has won `promised_term` at the request of its predecessor.
    bool has_won_handover = false;
    TimePoint win_time;
    /// The ticks since this shard last heard the primary or the candidate that it has promised.
    uint32_t silent_tick_count = 0;
    /// The ticks since it last heard a primary, or its own copy last changed as a candidate.
    uint32_t leaderless_tick_count = 0;
    /// The ticks for which this shard has followed although the map names it as the primary.
    uint32_t deposed_tick_count = 0;

    bool protects_primary() const { return (has_primary || is_offering) && silent_tick_count < kVoterTimeoutTicks; }
  };

  /// Another shard that the map listed when the candidacy began. A later listing may lack nodes that only a successor
  /// has made dispensable.
  struct Voter {
    ShardId shard;
    /// Null if the listed process has ended.
    std::shared_ptr<FollowerLink> link;
    bool is_holder = false;
    /// An earlier process of it may have acknowledged entries and made promises.
    bool has_restarted = false;
    std::optional<Promise> promise;
    /// As Prepare::offer_round.
    uint32_t offer_round = 0;

    bool is_witness() const { return promise && !has_restarted; }
  };

  struct Candidacy {
    enum class Phase : uint8_t {
      kVoting,
      /// This copy follows the latest one of the quorum.
      kAdopting,
      /// It fetches the rest of that copy's tail, and absent payloads from any witness.
      kMerging,
    };

    uint32_t term = 0;
    bool is_handover = false;
    bool has_restarted = false;
    Phase phase = Phase::kVoting;
    std::vector<Voter> voters;
    /// The primary whose silence has caused this candidacy, if any.
    ShardId silent_shard;
    /// The highest that a witness or the map knows.
    EntryIndex committed_index = 0;
    /// The one that has caused it, if any.
    std::optional<Handover> request;
    /// The ticks since the phase began or last made progress, and the copy's end position and offers then.
    uint32_t idle_tick_count = 0;
    LogPosition end_position = 0;
    size_t offer_count = 0;
  };

  struct WaitingPrepare {
    PrimaryLink* link = nullptr;
    Prepare prepare;
  };

  const PartitionInfo& get_assignment(PartitionId partition) const { return (context_.map.get().*table_)[partition]; }
  bool is_first_holder(PartitionId partition) const { return get_assignment(partition).get_primary() == context_.id; }

  // election.cpp: the map, and this shard as a voter.

  void on_prepare(PrimaryLink& link, const Prepare& prepare) override;
  Verdict judge_primary(PrimaryLink& link, PartitionId partition, uint32_t term) override;
  bool is_promised_term(PartitionId partition, uint32_t term) const override;
  void on_link_lost(const PrimaryLink& link) override;

  Membership find_membership(const PartitionInfo& assignment) const;
  /// Judges by the epoch alone whether the sender on `link` may act in `term`.
  Verdict judge_term(const PrimaryLink& link, PartitionId partition, uint32_t term) const;
  /// Whether `candidate` is a standby, and this shard a full holder that may still win. The standby would have to fetch
  /// every payload before it could lead.
  bool precedes_candidate(PartitionId partition, ShardId candidate) const;
  /// Ends all work of lower terms, except that of this shard as the primary if `shard` is this one.
  void promise_term(PartitionId partition, uint32_t term, ShardId shard);
  /// Stops leading, and returns true if that was possible at once. Otherwise a step does it, because the role must
  /// unload the partition (I14), and the waiting messages are then retried.
  bool try_step_down(PartitionId partition);
  void refuse_term(PrimaryLink& link, PartitionId partition, uint32_t term);
  /// Null unless `term` is of the map's epoch, and belongs to a holder.
  std::optional<Holder> find_term_owner(PartitionId partition, uint32_t term) const;
  void announce_term(PartitionId partition, uint32_t term);
  PrimaryHint get_announced_hint(PartitionId partition) const;
  void send_announcements();
  Promise describe_copy(PartitionId partition) const;
  void watch_primary(PartitionId partition, const absl::flat_hash_set<ShardId>& heard_shards);

  // election_candidacy.cpp: this shard as a candidate.

  void on_promise(const FollowerLink& link, const Promise& promise) override;
  void on_refusal(const Refusal& refusal) override;
  void on_handover(const Handover& handover) override;

  void start_candidacy(PartitionId partition, bool is_handover, const std::optional<Handover>& request = {});
  /// Returns 0 if the epoch has no term left for this shard.
  uint32_t choose_term(PartitionId partition) const;
  std::vector<Voter> list_voters(const PartitionInfo& assignment);
  void end_candidacy(PartitionId partition);
  static void send_prepares(PartitionId partition, const Candidacy& candidacy);
  bool has_incumbent_quorum(PartitionId partition, const Candidacy& candidacy) const;
  /// Whether at most one node is missing, if those with `is_witness` are not.
  bool is_quorum(const Candidacy& candidacy, absl::FunctionRef<bool(const Voter&)> is_witness) const;
  void count_votes(PartitionId partition, Candidacy& candidacy);
  void adopt_latest_copy(PartitionId partition, Candidacy& candidacy);
  void merge_copies(PartitionId partition, Candidacy& candidacy);
  /// Returns the handler with which an adoption or a merge says that it has ended.
  std::function<void()> create_end_handler(PartitionId partition, const Candidacy& candidacy);
  void continue_candidacies();
  /// A follower that has applied a release which its new primary has not would fetch the released entries again. Until
  /// it has them, its copy has a gap, and lacks the releasing entry too if that has released itself.
  void apply_known_commits(PartitionId partition, EntryIndex committed_index);
  void win_election(PartitionId partition);
  void block_election(PartitionId partition, std::string_view reason);
  void watch_candidacy(PartitionId partition, Candidacy& candidacy);

  const ShardContext context_;
  LogStore& store_;
  StepQueue& steps_;
  const PartitionTable table_;
  Primary& primary_;
  Follower& follower_;
  Restorer& restorer_;
  RestoreSource& source_;
  std::vector<Partition> partitions_;
  /// Those whose membership is not kNone.
  std::set<PartitionId> member_partitions_;
  std::map<PartitionId, Candidacy> candidacies_;
  /// The partition, term and phase of each adoption or merge that has ended since continue_candidacies last ran.
  std::vector<std::tuple<PartitionId, uint32_t, Candidacy::Phase>> ended_phases_;
  /// By partition and sender.
  std::map<std::pair<PartitionId, ShardId>, WaitingPrepare> waiting_prepares_;
  uint64_t takeover_count_ = 0;
  uint64_t handover_count_ = 0;
  std::set<PartitionId> unannounced_partitions_;
  PrimaryAnnouncer announcer_;
  Task announce_task_;
  Task retry_task_;
  Task continue_task_;
};

/// Each term of an epoch belongs to the holder whose index in PartitionInfo::list_holders is the term modulo this.
inline constexpr uint32_t kMaxHolderCount = 8;

}  // namespace eagerpipe::replication
