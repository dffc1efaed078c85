#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "replication/copy_prover.h"
#include "replication/log_shard.h"
#include "replication/manifest_comparison.h"
#include "replication/primary_link.h"
#include "replication/release_set.h"
#include "replication/restorer.h"

namespace eagerpipe::replication {

/// Decides which terms this shard accepts (I6). The partitions that it is given are known.
class VoteHandler {
 public:
  enum class Verdict : uint8_t { kAccept, kWait, kIgnore };

  virtual ~VoteHandler() = default;
  virtual void on_prepare(PrimaryLink& link, const Prepare& prepare) = 0;
  virtual void on_handover(const Handover& handover) = 0;
  /// Whether the sender of a manifest is the primary of `term`, and this shard follows it.
  virtual Verdict judge_primary(PrimaryLink& link, PartitionId partition, uint32_t term) = 0;
  virtual bool is_promised_term(PartitionId partition, uint32_t term) const = 0;
  virtual void on_link_lost(const PrimaryLink& link) = 0;
};

/// Keeps this shard's copies of the partitions that it follows equal to their primaries' copies, apart from the
/// payloads that it is not sent. It owns the accepted links, and passes the offers for a restore to `restorer`.
class Follower final : private PrimaryLinkHandler {
 public:
  Follower(const ShardContext& context, LogStore& store, StepQueue& steps, Restorer& restorer, PartitionTable table);

  void set_vote_handler(VoteHandler& handler) { votes_ = &handler; }
  void accept_link(std::unique_ptr<Link> link) {
    links_.emplace_back(context_.loop, store_, get_handler(), std::move(link));
  }
  /// Ends the session or the adoption. With `notifies_primary`, the primary learns of that.
  void stop_following(PartitionId partition, bool notifies_primary);
  /// Makes this copy equal to the one that `source` offers for `term`, as if that were a primary's, and then calls
  /// `on_adopted`, possibly more than once.
  void adopt_copy(PartitionId partition, uint32_t term, ShardId source, std::function<void()> on_adopted);
  /// Handles the manifests that came before the map of their epoch, or before this shard had stopped leading.
  void retry_waiting_manifests();
  /// Call it once per tick. Returns the shards that have a link to this one and are not silent.
  absl::flat_hash_set<ShardId> list_heard_shards();
  void handle_disk_progress();
  /// Reports the space and `shard_delay`, and ends the sessions whose copies have become corrupt before the map lists
  /// them as complete.
  void run_tick(Duration shard_delay);
  /// Whether a session is filling the copy's gap.
  bool has_session(PartitionId partition) const { return partitions_[partition].link != nullptr; }
  bool is_following(PartitionId partition, const PrimaryLink& link) const {
    return partitions_[partition].link == &link;
  }
  /// Whether this term's manifest lacks committed entries of the copy. Such a manifest is not answered.
  bool is_ahead_of_primary(PartitionId partition) const { return partitions_[partition].is_ahead_of_primary; }
  /// Replaces the claim of `primary`, which may be this shard, on this shard's log.
  void set_space_claim(ShardId primary, const SpaceClaim& claim) override;
  SpaceClaim get_highest_claim() const override { return highest_claim_; }

 private:
  struct Backfill {
    /// Of the entries that have committed meanwhile. An entry can be released after it was sent and before it arrives.
    ReleaseSet releases;
    /// Set by BackfillEnd. The copy may lack what the entries up to here release, so it is complete once it has those.
    std::optional<EntryIndex> end_index;
  };

  struct Partition {
    /// The term and the identifier of the newest session. It has ended if `link` is null.
    uint32_t term = 0;
    SessionId session = 0;
    PrimaryLink* link = nullptr;
    PayloadScope scope = PayloadScope::kNone;
    /// Exists until the manifest is answered.
    std::unique_ptr<ManifestComparison> comparison;
    bool has_compared = false;
    bool is_ahead_of_primary = false;
    /// The copy takes this term when it has the whole tail. It differs from `term` in an adoption.
    uint32_t copy_term = 0;
    EntryIndex manifest_committed_index = 0;
    EntryIndex manifest_last_index = 0;
    /// The primary's committed index, which can be beyond the entries that have arrived.
    EntryIndex committed_index = 0;
    /// The last missing entry of the manifest's uncommitted tail, or 0 once that has arrived.
    EntryIndex awaited_tail_index = 0;
    /// Exists while committed entries or their payloads are missing.
    std::unique_ptr<Backfill> backfill;
    /// The redundant payloads up to here are discarded.
    EntryIndex discarded_index = 0;
  };

  struct Adoption {
    uint32_t term = 0;
    ShardId source;
    std::function<void()> on_adopted;
  };

  struct WaitingManifest {
    PrimaryLink* link = nullptr;
    Manifest manifest;
  };

  void prefetch_partition(PartitionId partition, size_t depth) const override;
  void verify_hello(const Hello& hello) const override;
  void on_manifest(PrimaryLink& link, Manifest manifest) override;
  void on_commit(PrimaryLink& link, const SessionIndex& position) override;
  void on_prepare(PrimaryLink& link, const Prepare& prepare) override;
  void on_handover(PrimaryLink& link, const Handover& handover) override;
  Duration get_shard_delay() const override { return shard_delay_; }
  bool is_promised_term(PartitionId partition, uint32_t term) const override;
  void on_entry(PrimaryLink& link, const ReceivedEntry& received) override;
  void on_redundant_payloads(PrimaryLink& link, const SessionIndex& position) override;
  void on_backfill_end(PrimaryLink& link, const SessionIndex& position) override;
  void on_claims(PrimaryLink& link, const CopyClaims& request) override { prover_.add_claims(link, request); }
  void on_link_lost(PrimaryLink& link) override;

  PrimaryLinkHandler& get_handler() { return *this; }
  /// Throws FormatError if the partition is unknown.
  void check_partition(PartitionId partition) const;
  const PartitionInfo& get_assignment(PartitionId partition) const { return (context_.map.get().*table_)[partition]; }
  bool is_listed_complete(PartitionId partition) const;
  /// Tells each primary the space, if that has changed.
  void report_space();
  void update_highest_claim();
  void start_session(PrimaryLink& link, Manifest manifest);
  /// Runs `step` until it is done or the partition's session has ended.
  void add_session_step(PartitionId partition, StepQueue::Step step, StepQueue::Priority priority);
  /// Compares the manifest, drops what it lacks, and answers it.
  StepQueue::Result continue_session_start(PartitionId partition, int64_t& budget);
  void answer_manifest(PartitionId partition);
  void reject_session(PartitionId partition, EntryIndex index);
  /// Null if the session has ended.
  Partition* find_session(const PrimaryLink& link, PartitionId partition, SessionId session);
  void store_entry(const Partition& state, const EntryFields& fields, const ReceivedEntry& received);
  /// Commits what has arrived of the primary's committed entries, and ends the backfill if it only waited for that.
  void apply_commit(PartitionId partition);
  /// Logs and acknowledges the arrival of the whole tail, or the end of the backfill.
  void record_progress(PartitionId partition);
  void acknowledge(PartitionId partition);

  const ShardContext context_;
  LogStore& store_;
  StepQueue& steps_;
  Restorer& restorer_;
  const PartitionTable table_;
  VoteHandler* votes_ = nullptr;
  std::vector<Partition> partitions_;
  /// Those that have had a session since stop_following.
  std::set<PartitionId> followed_partitions_;
  std::map<PartitionId, Adoption> adoptions_;
  std::list<PrimaryLink> links_;
  CopyProver prover_;
  /// By partition and sender.
  std::map<std::pair<PartitionId, ShardId>, WaitingManifest> waiting_manifests_;
  uint64_t reported_used_bytes_ = 0;
  /// By primary, each with its expiry time.
  std::map<ShardId, std::pair<SpaceClaim, TimePoint>> space_claims_;
  SpaceClaim highest_claim_;
  Duration shard_delay_{};
};

}  // namespace eagerpipe::replication
