#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "replication/log_shard.h"
#include "replication/manifest_comparison.h"
#include "replication/primary_link.h"
#include "replication/step_queue.h"
#include "storage/copy_verifier.h"

namespace eagerpipe::replication {

/// Completes this shard's copy of a partition that is not active from the other copies, entry by entry (I13). The
/// controller has chosen this copy because no other has a later history, or because the one that has is too full. A
/// candidate completes its copy in the same way, from its voters.
///
/// Each other copy sends its manifest as an offer. The offers are merged one at a time: the entries are fetched, and
/// the gap then shrinks to what the offer does not cover either.
class Restorer {
 public:
  Restorer(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table)
      : context_(context), store_(store), steps_(steps), table_(table) {}

  /// Starts, continues or, with null, stops restoring the partition.
  void apply_assignment(PartitionId partition, const PartitionInfo* assignment);
  /// Calls `on_merged` when the offers of all `sources` for `term` have nothing more to add. It may be called again.
  void start_election_merge(PartitionId partition, uint32_t term, std::vector<ShardId> sources,
                            std::function<void()> on_merged);
  void end_election_merge(PartitionId partition);
  size_t count_offers(PartitionId partition) const;
  /// Asks for the entries that have been found corrupt since the last merge.
  void run_tick();
  /// The Manifest::term of the offers. 0 unless this shard restores the partition.
  uint32_t get_epoch(PartitionId partition) const;
  /// The shards that have nothing more to add to this copy.
  std::vector<ShardId> list_merged_sources(PartitionId partition) const;
  /// The damaged tails that counted as uncommitted only because a restarted node, whose disk may be old, lacked them.
  uint64_t get_unverified_truncation_count() const { return unverified_truncation_count_; }

  void add_offer(PrimaryLink& link, Manifest manifest);
  // These two ignore the messages of any other session than the one being merged.
  void add_entry(PrimaryLink& link, const ReceivedEntry& received);
  void end_transfer(const PrimaryLink& link, const SessionIndex& position);
  void remove_link(const PrimaryLink& link);

 private:
  struct Offer {
    PrimaryLink* link = nullptr;
    Manifest manifest;
    bool is_merged = false;
  };

  struct Merge {
    /// Tells the steps of this merge from those of one that was given up.
    uint64_t id = 0;
    ShardId source;
    /// The offer's entries up to here belong to this copy's history.
    EntryIndex valid_index = 0;
    ManifestScan scan;
    bool is_transferring = false;
    /// The releases of the entries up to here are applied to the new entries.
    EntryIndex release_index = 0;
    /// The absent entries up to here are not released according to the offer.
    EntryIndex absent_index = 0;
    /// It has added entries without their payloads, which an earlier offer may have.
    bool has_added_absent_entries = false;
  };

  struct Restore {
    uint32_t epoch = 0;
    std::map<ShardId, Offer> offers;
    std::optional<Merge> merge;
    /// The corrupt entries that the merged offers have been asked for.
    absl::btree_set<EntryIndex> requested_indexes;
    /// All damage must be known before an entry is given up.
    std::unique_ptr<CopyVerifier> verifier;
    /// These are set in an election.
    std::vector<ShardId> voters;
    std::function<void()> on_merged;

    bool is_busy() const { return merge || (verifier && !verifier->is_done()); }
    void repeat_merges() {
      for (auto& [source, offer] : offers) {
        offer.is_merged = false;
      }
    }
  };

  using MergeStep = StepQueue::Result (Restorer::*)(PartitionId, Restore&, int64_t&);

  const PartitionInfo& get_assignment(PartitionId partition) const { return (context_.map.get().*table_)[partition]; }
  bool accepts_loss(PartitionId partition) const { return get_assignment(partition).is_loss_accepted; }
  Restore* find_transfer(const PrimaryLink& link, PartitionId partition, SessionId session);
  bool has_new_corruption(PartitionId partition, const Restore& restore) const;
  /// Starts the next merge, or concludes if there is none.
  void advance_restore(PartitionId partition, Restore& restore);
  /// Returns false unless this is an intact prefix, and the offer a later copy with a gap.
  bool adopt_later_history(const Manifest& offer);
  void add_merge_step(PartitionId partition, const Merge& merge, MergeStep step);
  StepQueue::Result request_entries(PartitionId partition, Restore& restore, int64_t& budget);
  bool needs_entry(const Manifest& offer, EntryIndex valid_index, EntryIndex index, const EntryRun& run) const;
  StepQueue::Result finish_merge(PartitionId partition, Restore& restore, int64_t& budget);
  /// Drops the entry, whose payload is corrupt or absent, if the offer shows that it is released.
  void drop_if_released(const Manifest& offer, EntryIndex index);
  /// Whether each copy that can be asked has sent its offer.
  bool has_all_offers(PartitionId partition, const Restore& restore) const;
  bool may_have_acknowledged(const Restore& restore, ShardId shard, const EntryFields& entry) const;
  bool may_be_committed(const Restore& restore, const EntryFields& entry, bool is_absent = false) const;
  std::set<EntryIndex> list_corrupt_entries_that_tail_releases(PartitionId partition, const Restore& restore) const;
  void start_verifier(PartitionId partition, Restore& restore);
  void drop_uncommitted_damaged_tail(PartitionId partition, const Restore& restore);
  void drop_uncommitted_absent_tail(PartitionId partition, const Restore& restore);
  void truncate_copy(const EntryFields& first_hole);
  void report_unverified_truncation(const Restore& restore, const EntryFields& first_hole);
  void accept_loss(PartitionId partition, const Restore& restore);

  const ShardContext context_;
  LogStore& store_;
  StepQueue& steps_;
  const PartitionTable table_;
  std::map<PartitionId, Restore> restores_;
  uint64_t next_merge_id_ = 1;
  uint64_t unverified_truncation_count_ = 0;
};

}  // namespace eagerpipe::replication
