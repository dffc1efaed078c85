#include "replication/copy_dropper.h"

#include <algorithm>

#include "replication/copy_history.h"
#include "routing/shard_link.h"

namespace eagerpipe::replication {

class CopyDropper::HolderLink final : private LinkHandler {
 public:
  HolderLink(CopyDropper& owner, ShardId shard) : owner_(owner), shard_(shard) {}

  void send_claims(CopyClaims claims) {
    claims_ = std::move(claims);
    const ShardContext& context = owner_.context_;
    if (const Endpoint* endpoint = context.map.get().find_endpoint(shard_); !link_ && endpoint != nullptr) {
      link_ = connect_to_shard(context.transport, context.map.get(), shard_, Service::kReplication, *this);
    } else if (is_connected_) {
      send_in_parts(*link_, CopyClaims::kType, encode_temporary(claims_));
    }
  }

 private:
  void on_connected() override {
    is_connected_ = true;
    send_claims(std::move(claims_));
  }

  /// The holder also reports its space, as it does to a primary.
  void on_message(MessageType type, ByteView body) override {
    if (const auto message = assembler_.add(type, body); message && type == CopyClaims::kType) {
      for (const CopyClaim& claim : decode<CopyClaims>(*message).claims) {
        owner_.apply_proof(shard_, claim);
      }
    }
  }

  void on_link_closed(const LinkError& /*error*/) override {
    link_.reset();
    is_connected_ = false;
    assembler_ = {};
  }

  CopyDropper& owner_;
  const ShardId shard_;
  CopyClaims claims_;
  std::unique_ptr<Link> link_;
  bool is_connected_ = false;
  MessageAssembler assembler_;
};

CopyDropper::CopyDropper(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table)
    : context_(context), store_(store), steps_(steps), table_(table), send_task_(context.loop, [this] {
        send_claims();
      }) {}

CopyDropper::~CopyDropper() = default;

bool CopyDropper::is_ahead_of_holders(PartitionId partition) const {
  const auto copy = copies_.find(partition);
  return copy != copies_.end() && copy->second.is_ahead_of_holders;
}

bool CopyDropper::are_holders_empty(PartitionId partition) const {
  const auto copy = copies_.find(partition);
  return copy != copies_.end() && std::ranges::all_of(copy->second.proofs, [](const HolderProof& proof) {
           return proof.is_proved && !proof.claim.has_entries;
         });
}

bool CopyDropper::is_copy_obsolete(PartitionId partition) const {
  const PartitionInfo& assignment = get_assignment(partition);
  const PartitionCopy& copy = store_.get_partition(partition);
  return (copy.header != CopyHeader{} || copy.get_entry_count() > 0) && !assignment.lists_copy(context_.id) &&
         assignment.state == PartitionState::kActive && assignment.holders.size() >= 2 &&
         std::ranges::all_of(assignment.holders,
                             [](const Holder& holder) { return holder.state == HolderState::kComplete; });
}

void CopyDropper::apply_assignment(PartitionId partition) {
  const PartitionInfo& assignment = get_assignment(partition);
  if (is_diverged(partition) &&
      (diverged_histories_.at(partition) != assignment.history || assignment.get_primary() == context_.id)) {
    diverged_histories_.erase(partition);
  }
  if (!is_copy_obsolete(partition)) {
    copies_.erase(partition);
    return;
  }
  const PartitionCopy& stored = store_.get_partition(partition);
  const EntryIndex committed_index = stored.get_entry_count() > 0 ? stored.header.committed_index : 0;
  const auto create_proof = [&](const Holder& holder) {
    return HolderProof{holder.shard, {partition, assignment.epoch, holder.incarnation, committed_index}};
  };
  if (ObsoleteCopy& copy = copies_[partition]; copy.proofs[0].claim.epoch != assignment.epoch) {
    copy = {{create_proof(assignment.holders[0]), create_proof(assignment.holders[1])},
            is_of_other_history(stored, assignment)};
    send_task_.schedule();
  }
}

void CopyDropper::send_claims() {
  // Bounds the traffic of the repetitions.
  constexpr size_t kMaxClaimCount = 256;
  std::map<ShardId, CopyClaims> messages;
  for (const auto& [partition, copy] : copies_) {
    for (const HolderProof& proof : copy.proofs) {
      if (!proof.is_proved && messages[proof.shard].claims.size() < kMaxClaimCount) {
        messages[proof.shard].claims.push_back(proof.claim);
      }
    }
  }
  std::erase_if(links_, [&](const auto& link) { return !messages.contains(link.first); });
  for (auto& [shard, claims] : messages) {
    std::unique_ptr<HolderLink>& link = links_[shard];
    if (!link) {
      link = std::make_unique<HolderLink>(*this, shard);
    }
    // Obsolete copies must not fill the log while they wait: it would refuse data and cause further moves.
    claims.needs_device_reads =
        store_.get_used_bytes() < get_space_bytes(store_.get_limit_bytes(), SpaceLimit::kData) / 2;
    link->send_claims(std::move(claims));
  }
}

void CopyDropper::apply_proof(ShardId shard, const CopyClaim& claim) {
  const auto entry = copies_.find(claim.partition);
  if (entry == copies_.end()) {
    return;
  }
  ObsoleteCopy& copy = entry->second;
  for (HolderProof& proof : copy.proofs) {
    if (proof.shard == shard && proof.claim.epoch == claim.epoch) {
      proof.is_proved = true;
      proof.claim.has_entries = claim.has_entries;
      copy.is_ahead_of_holders |= is_ahead_of_holder(store_.get_partition(claim.partition),
                                                     get_assignment(claim.partition), claim.branches, claim.min_index);
    }
  }
  if (std::ranges::all_of(copy.proofs, &HolderProof::is_proved) && !copy.is_ahead_of_holders &&
      !is_diverged(claim.partition) && !std::exchange(copy.is_drop_queued, true)) {
    steps_.add_step([this, partition = claim.partition,
                     epoch = claim.epoch](int64_t& budget) { return drop_copy(partition, epoch, budget); },
                    StepQueue::Priority::kLow);
  }
}

StepQueue::Result CopyDropper::drop_copy(PartitionId partition, uint32_t epoch, int64_t& budget) {
  if (!is_copy_obsolete(partition) || get_assignment(partition).epoch != epoch) {
    return StepQueue::Result::kDone;
  }
  // The gap goes first, so that no crash leaves a copy that looks usable and lacks entries.
  if (const CopyHeader header{.gap = IndexGap::make_unbounded()}; store_.get_partition(partition).header != header) {
    store_.set_header(partition, header);
  }
  const StepQueue::Result result = drop_entries_in_steps(store_, partition, {0, UINT64_MAX}, budget);
  if (result == StepQueue::Result::kDone) {
    store_.set_header(partition, {});
    copies_.erase(partition);
  }
  return result;
}

}  // namespace eagerpipe::replication
