#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "replication/copy_prover.h"
#include "replication/log_shard.h"
#include "replication/manifest_comparison.h"
#include "replication/primary_link.h"
#include "replication/restorer.h"

namespace eagerpipe::replication {

/// Keeps this shard's copies of the partitions that it follows equal to their primaries' copies. It accepts a session
/// only from the primary of its own map's epoch, and only under the incarnation that the map lists (I6). It owns
/// the accepted links, and passes the messages about a partition that this shard restores to `restorer`.
class Follower final : private PrimaryLinkHandler {
 public:
  Follower(const ShardContext& context, LogStore& store, StepQueue& steps, Restorer& restorer, PartitionTable table);

  void accept_link(std::unique_ptr<Link> link) {
    links_.emplace_back(context_.loop, store_, get_handler(), std::move(link));
  }
  /// Starts, continues or, with null, stops following the partition.
  void apply_assignment(PartitionId partition, const PartitionInfo* assignment);
  /// Handles the manifests that came before the map of their epoch. Call it after the assignments of a new map.
  void retry_early_manifests();
  void handle_disk_progress();
  /// Reports the space, and ends the sessions whose copies have become corrupt before the map lists them as complete.
  void run_tick();
  /// Whether this epoch's manifest lacks committed entries of the copy. Such a manifest is not answered.
  bool is_ahead_of_primary(PartitionId partition) const { return partitions_[partition].is_ahead_of_primary; }
  /// Replaces the claim of `primary`, which may be this shard, on this shard's log.
  void set_space_claim(ShardId primary, const SpaceClaim& claim) override;
  SpaceClaim get_highest_claim() const override { return highest_claim_; }

 private:
  struct Partition {
    /// 0 unless this shard is a follower.
    uint32_t epoch = 0;
    /// The newest session of the epoch. It has ended if `link` is null.
    SessionId session = 0;
    PrimaryLink* link = nullptr;
    /// Exists until the manifest is answered.
    std::unique_ptr<ManifestComparison> comparison;
    bool has_compared = false;
    bool is_ahead_of_primary = false;
    EntryIndex manifest_committed_index = 0;
    EntryIndex manifest_last_index = 0;
    /// The last missing entry of the manifest's uncommitted tail, or 0 once that has arrived.
    EntryIndex awaited_tail_index = 0;
    /// Exists while the backfill lasts: by key, the highest end index of the releases that have committed meanwhile. An
    /// entry can be released after it was sent and before it arrives.
    std::unique_ptr<absl::flat_hash_map<uint64_t, EntryIndex>> backfill_releases;
  };

  struct EarlyManifest {
    PrimaryLink* link = nullptr;
    Manifest manifest;
  };

  void prefetch_partition(PartitionId partition, size_t depth) const override;
  void verify_hello(const Hello& hello) const override;
  void on_manifest(PrimaryLink& link, Manifest manifest) override;
  void on_commit(PrimaryLink& link, const SessionIndex& position) override;
  void on_entry(PrimaryLink& link, const FinishEntry& message, ByteView descriptor, PayloadWriter* writer) override;
  bool is_current_epoch(PartitionId partition, uint32_t epoch) const override {
    return get_assignment(partition).epoch == epoch;
  }
  void on_backfill_end(PrimaryLink& link, const SessionIndex& position) override;
  void on_claims(PrimaryLink& link, const CopyClaims& request) override { prover_.add_claims(link, request); }
  void on_link_lost(PrimaryLink& link) override;

  PrimaryLinkHandler& get_handler() { return *this; }
  const PartitionInfo& get_assignment(PartitionId partition) const;
  bool is_listed_complete(PartitionId partition) const;
  /// Tells each primary the space, if that has changed.
  void report_space();
  void update_highest_claim();
  void start_session(PrimaryLink& link, Manifest manifest);
  /// Compares the manifest, drops what it lacks, and answers it.
  StepQueue::Result continue_session_start(PartitionId partition, int64_t& budget);
  void answer_manifest(PartitionId partition);
  void reject_session(PartitionId partition, EntryIndex index);
  /// Null if the session has ended.
  Partition* find_session(const PrimaryLink& link, PartitionId partition, SessionId session);
  /// Logs and acknowledges the arrival of the whole tail, or the end of the backfill.
  void record_progress(PartitionId partition);
  void acknowledge(PartitionId partition);

  const ShardContext context_;
  LogStore& store_;
  StepQueue& steps_;
  Restorer& restorer_;
  const PartitionTable table_;
  std::vector<Partition> partitions_;
  std::list<PrimaryLink> links_;
  CopyProver prover_;
  /// By partition and sender.
  std::map<std::pair<PartitionId, ShardId>, EarlyManifest> early_manifests_;
  uint64_t reported_used_bytes_ = 0;
  /// By primary, each with its expiry time.
  std::map<ShardId, std::pair<SpaceClaim, TimePoint>> space_claims_;
  SpaceClaim highest_claim_;
};

}  // namespace eagerpipe::replication
