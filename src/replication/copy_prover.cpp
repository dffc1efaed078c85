#include "replication/copy_prover.h"

#include <algorithm>

#include "routing/epoch.h"

namespace eagerpipe::replication {
namespace {

constexpr double kReadBytesPerS = 4U << 20;

}  // namespace

void CopyProver::add_claims(PrimaryLink& link, const CopyClaims& request) {
  const auto found = std::ranges::find(requesters_, &link, &Requester::link);
  Requester& requester = found != requesters_.end() ? *found : requesters_.emplace_back(Requester{&link});
  requester.claims.clear();
  for (const CopyClaim& claim : request.claims) {
    if (request.needs_device_reads) {
      requester.claims[claim.partition] = claim;
    } else if (is_claim_valid(claim)) {
      requester.proofs.claims.push_back(limit_claim(claim));
    }
  }
  for (const CopyClaim& proof : requester.proofs.claims) {
    requester.claims.erase(proof.partition);
  }
  send_proofs(requester);
  task_.schedule();
}

void CopyProver::remove_link(const PrimaryLink& link) {
  if (!requesters_.empty() && requesters_.front().link == &link) {
    verifier_.reset();
    task_.schedule();
  }
  requesters_.remove_if([&](const Requester& requester) { return requester.link == &link; });
}

bool CopyProver::is_claim_valid(const CopyClaim& claim) const {
  const std::vector<PartitionInfo>& assignments = context_.map.get().*table_;
  if (claim.partition >= assignments.size() || claim.incarnation != context_.incarnation) {
    return false;
  }
  const PartitionCopy& copy = store_.get_partition(claim.partition);
  return assignments[claim.partition].epoch == claim.epoch && is_term_of_epoch(copy.header.epoch, claim.epoch) &&
         !copy.has_holes() && copy.get_absent_count() == 0 && store_.describe_disk_error().empty();
}

CopyClaim CopyProver::limit_claim(CopyClaim claim) const {
  const PartitionCopy& copy = store_.get_partition(claim.partition);
  claim.min_index = std::min(claim.min_index, copy.header.last_index);
  claim.has_entries = copy.get_entry_count() > 0;
  claim.branches = copy.header.branches;
  return claim;
}

void CopyProver::continue_proofs() {
  if (verifier_ && verifier_->is_done()) {
    verifier_.reset();
    Requester& requester = requesters_.front();
    requester.claims.erase(current_claim_.partition);
    if (is_claim_valid(current_claim_)) {
      requester.proofs.claims.push_back(current_claim_);
    }
    requesters_.splice(requesters_.end(), requesters_, requesters_.begin());
  }
  while (!verifier_ && !requesters_.empty()) {
    Requester& requester = requesters_.front();
    if (requester.claims.empty()) {
      send_proofs(requester);
      requesters_.pop_front();
      continue;
    }
    current_claim_ = requester.claims.extract(requester.claims.begin()).mapped();
    if (const PartitionId partition = current_claim_.partition; is_claim_valid(current_claim_)) {
      const EntryIndex last_index = store_.get_partition(partition).header.last_index;
      current_claim_ = limit_claim(current_claim_);
      verifier_.emplace(context_.loop, store_, partition, last_index, kReadBytesPerS, [this] { task_.schedule(); });
    }
  }
}

void CopyProver::send_proofs(Requester& requester) {
  if (!requester.proofs.claims.empty()) {
    requester.link->send_proofs(std::exchange(requester.proofs, {}));
  }
}

}  // namespace eagerpipe::replication
