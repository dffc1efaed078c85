#pragma once

#include <array>
#include <map>
#include <memory>

#include "replication/log_shard.h"
#include "replication/messages.h"
#include "replication/step_queue.h"

namespace eagerpipe::replication {

/// Drops the copies that the map no longer lists. No other code gives up a whole copy (I13).
///
/// A map can list processes that have ended, or be of another history. So a copy stays until two listed processes have
/// each proved to this shard that their copy is intact, and has all that this one knows to be committed.
class CopyDropper {
 public:
  CopyDropper(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table);
  ~CopyDropper();

  void apply_assignment(PartitionId partition);
  /// Reconnects, and repeats the claims that are not yet proved.
  void run_tick() { send_claims(); }
  /// Whether a listed holder lacks committed entries of this shard's obsolete copy.
  bool is_ahead_of_holders(PartitionId partition) const;
  /// Whether both listed holders have proved to have no live entry, so that a recovery can discard none.
  bool are_holders_empty(PartitionId partition) const;
  /// Keeps the verdict through later epochs, until a recovery or a comparison uses the copy. The next process reaches
  /// it again from the branches.
  void mark_diverged(PartitionId partition) { diverged_histories_[partition] = get_assignment(partition).history; }
  bool is_diverged(PartitionId partition) const { return diverged_histories_.contains(partition); }
  size_t count_diverged_copies() const { return diverged_histories_.size(); }

 private:
  class HolderLink;

  struct HolderProof {
    ShardId shard;
    CopyClaim claim;
    bool is_proved = false;
  };

  struct ObsoleteCopy {
    std::array<HolderProof, 2> proofs;
    bool is_ahead_of_holders = false;
    bool is_drop_queued = false;
  };

  const PartitionInfo& get_assignment(PartitionId partition) const { return (context_.map.get().*table_)[partition]; }
  bool is_copy_obsolete(PartitionId partition) const;
  void send_claims();
  void apply_proof(ShardId shard, const CopyClaim& claim);
  StepQueue::Result drop_copy(PartitionId partition, uint32_t epoch, int64_t& budget);

  const ShardContext context_;
  LogStore& store_;
  StepQueue& steps_;
  const PartitionTable table_;
  std::map<PartitionId, ObsoleteCopy> copies_;
  /// The PartitionInfo::history that each diverged copy was marked in.
  std::map<PartitionId, uint64_t> diverged_histories_;
  std::map<ShardId, std::unique_ptr<HolderLink>> links_;
  Task send_task_;
};

}  // namespace eagerpipe::replication
