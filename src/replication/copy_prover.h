#pragma once

#include <list>
#include <map>
#include <optional>

#include "replication/log_shard.h"
#include "replication/primary_link.h"
#include "storage/copy_verifier.h"

namespace eagerpipe::replication {

/// Proves this shard's copies to the CopyDropper of other shards. It reads one partition at a time from the device, at
/// the scrubber's rate, so that a burst of moves does not take the disk from replays and consumers.
class CopyProver {
 public:
  CopyProver(const ShardContext& context, LogStore& store, PartitionTable table)
      : context_(context), store_(store), table_(table), task_(context.loop, [this] { continue_proofs(); }) {}

  /// `request` has all that the link's peer still needs. Claims that do not hold at present get no answer.
  void add_claims(PrimaryLink& link, const CopyClaims& request);
  void remove_link(const PrimaryLink& link);

 private:
  struct Requester {
    PrimaryLink* link = nullptr;
    std::map<PartitionId, CopyClaim> claims;
    /// Not yet sent.
    CopyClaims proofs;
  };

  bool is_claim_valid(const CopyClaim& claim) const;
  /// Lowers `min_index` to the end of this shard's copy, and describes that copy.
  CopyClaim limit_claim(CopyClaim claim) const;
  void continue_proofs();
  static void send_proofs(Requester& requester);

  const ShardContext context_;
  LogStore& store_;
  const PartitionTable table_;
  /// They take turns. `verifier_` works for the first.
  std::list<Requester> requesters_;
  CopyClaim current_claim_;
  std::optional<CopyVerifier> verifier_;
  Task task_;
};

}  // namespace eagerpipe::replication
