#include "replication/restore_source.h"

namespace eagerpipe::replication {

void RestoreSource::apply_assignment(PartitionId partition, const PartitionInfo* assignment) {
  assignment != nullptr ? start_offer(partition, assignment->epoch, 0, assignment->holders[0])
                        : end_offer(partition, false);
}

void RestoreSource::offer_to_candidate(PartitionId partition, uint32_t term, uint32_t round, const Holder& candidate) {
  start_offer(partition, term, round, candidate);
}

void RestoreSource::end_election_offer(PartitionId partition) {
  end_offer(partition, true);
}

void RestoreSource::start_offer(PartitionId partition, uint32_t term, uint32_t round, const Holder& target) {
  if (Offer& offer = offers_[partition]; offer.term != term || offer.round != round) {
    end_session(offer.session);
    start_session(partition, offer = {term, round, primary_.get_link(target)});
  }
}

void RestoreSource::end_offer(PartitionId partition, bool is_for_candidate) {
  if (const auto offer = offers_.find(partition);
      offer != offers_.end() && (offer->second.round != 0) == is_for_candidate) {
    end_session(offer->second.session);
    offers_.erase(offer);
  }
}

void RestoreSource::run_tick() {
  for (auto& [partition, offer] : offers_) {
    if (!offer.session) {
      start_session(partition, offer);
    }
  }
}

void RestoreSource::on_update(const FollowerLink& /*link*/, const FollowerUpdate& update) {
  for (const MissingEntries& missing : update.missing) {
    if (const Offer* offer = find_offer(missing.partition, missing.session)) {
      offer->link->get_offer_channel().send_backfill(offer->session, missing.ranges);
    }
  }
  for (const SessionIndex& rejection : update.rejections) {
    if (Offer* offer = find_offer(rejection.partition, rejection.session)) {
      end_session(offer->session);
    }
  }
}

void RestoreSource::on_link_lost(FollowerLink& link) {
  for (auto& [partition, offer] : offers_) {
    if (offer.link.get() == &link) {
      end_session(offer.session);
    }
  }
}

void RestoreSource::start_session(PartitionId partition, Offer& offer) {
  if (offer.link->is_open()) {
    offer.session = offer.link->start_session(partition, offer.term, primary_.create_session_id(), PayloadScope::kAll);
    offer.session->is_offer = true;
  }
}

RestoreSource::Offer* RestoreSource::find_offer(PartitionId partition, SessionId session) {
  const auto offer = offers_.find(partition);
  const bool is_current = offer != offers_.end() && offer->second.session && offer->second.session->id == session;
  return is_current ? &offer->second : nullptr;
}

}  // namespace eagerpipe::replication
