// The messages with which a partition's holders elect its primary. They are parts of PrimaryUpdate and FollowerUpdate.
#pragma once

#include <cstdint>

#include "base/identifiers.h"
#include "replication/holder_trials.h"
#include "storage/index_gap.h"

namespace eagerpipe::replication {

/// Asks a listed process to refuse the terms below `term`. A candidate repeats it at each tick.
struct Prepare {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// The voter promises even if it hears a primary.
  bool is_handover = false;
  /// Unless it is 0, the voter offers its copy to the candidate, with a new manifest for each value.
  uint32_t offer_round = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, is_handover, offer_round);
  }
};

/// The primary of `term` asks its backup, which has every payload, to campaign.
struct Handover {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// The holder that should get the new primary's payloads.
  ShardId backup;
  HolderTrials trials;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, backup, trials);
  }
};

/// The voter acknowledges nothing of a lower term from now on, so its copy stays as it is described here.
struct Promise {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// The highest term that the voter has promised to any other shard than the candidate.
  uint32_t rival_term = 0;
  /// These are of the voter's CopyHeader.
  uint32_t copy_term = 0;
  EntryIndex last_index = 0;
  EntryIndex committed_index = 0;
  IndexGap gap;
  uint32_t branch_id = 0;
  /// The voter would take long to supply its entries, as when its disk has stalled.
  bool is_slow = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, rival_term, copy_term, last_index, committed_index, gap, branch_id, is_slow);
  }
};

/// Answers a Prepare or a manifest of `term`.
struct Refusal {
  PartitionId partition = 0;
  uint32_t term = 0;
  /// The voter accepts only higher terms than this.
  uint32_t required_term = 0;
  /// The term of the primary that the voter hears, or 0.
  uint32_t primary_term = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, required_term, primary_term);
  }
};

}  // namespace eagerpipe::replication
