// The part of Election that makes this shard the primary.
#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "replication/election.h"
#include "replication/release_set.h"
#include "routing/epoch.h"

namespace eagerpipe::replication {
namespace {

/// Only the map's first holder bids the last terms of an epoch, so that it can always take the partition back.
constexpr uint32_t kReservedTermCount = kTermsPerEpoch / 8;

/// Orders copies by how late their history is. Among equals, one without a gap has more of it.
auto get_rank(const Promise& copy) {
  return std::tuple(copy.copy_term, copy.last_index, copy.gap.is_empty());
}

bool has_restarted(const PartitionInfo& assignment, ShardId shard, uint64_t incarnation) {
  return std::ranges::any_of(assignment.retired_holders, [&](const RetiredHolder& retired) {
    return retired.shard == shard && retired.incarnation != incarnation && retired.last_term != 0;
  });
}

}  // namespace

uint32_t Election::choose_term(PartitionId partition) const {
  const Partition& state = partitions_[partition];
  const auto holders = get_assignment(partition).list_holders();
  const auto index = static_cast<uint32_t>(std::ranges::find(holders, context_.id, &Holder::shard) - holders.begin());
  EAGERPIPE_CHECK(index < std::min<size_t>(holders.size(), kMaxHolderCount));
  const uint32_t used_count = std::max({state.epoch, state.promised_term, state.highest_term}) - state.epoch;
  const uint32_t offset = (used_count / kMaxHolderCount + 1) * kMaxHolderCount + index;
  return offset < kTermsPerEpoch - (index == 0 ? 0 : kReservedTermCount) ? state.epoch + offset : 0;
}

std::vector<Election::Voter> Election::list_voters(const PartitionInfo& assignment) {
  std::vector<Voter> voters;
  for (const Holder& holder : assignment.list_holders()) {
    if (holder.shard != context_.id) {
      voters.push_back({.shard = holder.shard,
                        .link = primary_.get_link(holder),
                        .is_holder = true,
                        .has_restarted = has_restarted(assignment, holder.shard, holder.incarnation)});
    }
  }
  for (const RetiredHolder& retired : assignment.retired_holders) {
    if (assignment.find_holder(retired.shard) == nullptr && retired.last_term != 0) {
      const bool has_ended = context_.map.get().nodes[retired.shard.node].incarnation != retired.incarnation;
      voters.push_back({.shard = retired.shard,
                        .link = has_ended ? nullptr : primary_.get_link({retired.shard, retired.incarnation}),
                        .has_restarted = has_ended});
    }
  }
  return voters;
}

void Election::start_candidacy(PartitionId partition, bool is_handover, const std::optional<Handover>& request) {
  Partition& state = partitions_[partition];
  const PartitionInfo& assignment = get_assignment(partition);
  const bool is_incumbent = primary_.is_leading(partition);
  const ShardId silent_shard = state.has_primary && !is_incumbent && !is_handover ? state.promised_shard : ShardId{};
  end_candidacy(partition);
  state.silent_tick_count = state.deposed_tick_count = 0;
  if (is_incumbent) {
    state.has_primary = state.is_step_down_queued = false;
    primary_.suspend_term(partition);
  }
  // The adoption of another log drops corrupt entries, and this copy would no longer show that it acknowledged them.
  const bool is_damaged = !is_incumbent && store_.get_partition(partition).has_holes();
  const uint32_t term = choose_term(partition);
  if (is_damaged || term == 0) {
    state.leaderless_tick_count = is_handover ? 0 : kProgressTimeoutTicks;
    return;
  }
  if (!is_first_holder(partition) && !store_.describe_disk_error().empty()) {
    return;
  }
  Candidacy candidacy{.term = term,
                      .is_handover = is_handover,
                      .has_restarted = has_restarted(assignment, context_.id, context_.incarnation),
                      .voters = list_voters(assignment),
                      .silent_shard = silent_shard,
                      .request = request};
  if (!is_incumbent && !is_quorum(candidacy, [](const Voter& voter) { return !voter.has_restarted; })) {
    state.leaderless_tick_count = is_handover ? 0 : kProgressTimeoutTicks;
    return;
  }
  state.highest_term = term;
  spdlog::debug("partition {} campaigns for term {}", partition, term);
  // Until it has its quorum, this shard promises nothing, so a candidate that is cut off disturbs no primary.
  send_prepares(partition, candidacy);
  count_votes(partition, candidacies_[partition] = std::move(candidacy));
}

void Election::end_candidacy(PartitionId partition) {
  const auto candidacy = candidacies_.extract(partition);
  if (!candidacy) {
    return;
  }
  // The requests that have waited for this candidacy may need a redirect.
  announce_task_.schedule();
  if (candidacy.mapped().phase != Candidacy::Phase::kVoting) {
    follower_.stop_following(partition, false);
    restorer_.end_election_merge(partition);
    partitions_[partition].silent_tick_count = 0;
  }
}

void Election::send_prepares(PartitionId partition, const Candidacy& candidacy) {
  for (const Voter& voter : candidacy.voters) {
    if (voter.link && voter.link->is_open()) {
      voter.link->send_prepare({partition, candidacy.term, candidacy.is_handover, voter.offer_round});
    }
  }
}

void Election::on_promise(const FollowerLink& link, const Promise& promise) {
  const auto found = candidacies_.find(promise.partition);
  if (found == candidacies_.end() || found->second.term != promise.term ||
      found->second.phase != Candidacy::Phase::kVoting) {
    return;
  }
  for (Voter& voter : found->second.voters) {
    voter.promise = voter.link.get() == &link ? promise : voter.promise;
  }
  count_votes(promise.partition, found->second);
}

void Election::on_refusal(const Refusal& refusal) {
  const PartitionId partition = refusal.partition;
  Partition& state = partitions_[partition];
  const auto candidacy = candidacies_.find(partition);
  const bool is_campaigning = candidacy != candidacies_.end();
  const bool is_primary = state.has_primary && state.promised_shard == context_.id;
  if (is_campaigning ? refusal.term != candidacy->second.term : !is_primary || refusal.term != state.promised_term) {
    return;
  }
  state.highest_term = std::max(state.highest_term, refusal.required_term);
  if (primary_.is_leading(partition) && refusal.primary_term > primary_.get_term(partition)) {
    announce_term(partition, refusal.primary_term);
    try_step_down(partition);
  } else if (is_primary && refusal.required_term > refusal.term && state.epoch == get_assignment(partition).epoch) {
    // The follower has promised a candidate that did not win, and follows only a higher term.
    start_candidacy(partition, false);
  }
}

void Election::on_handover(const Handover& handover) {
  const Partition& state = partitions_[handover.partition];
  const PartitionCopy& copy = store_.get_partition(handover.partition);
  if (state.has_primary && state.promised_term == handover.term &&
      state.epoch == get_assignment(handover.partition).epoch && !candidacies_.contains(handover.partition) &&
      !copy.has_holes() && !find_needed_absent_entry(copy)) {
    start_candidacy(handover.partition, true, handover);
  }
}

bool Election::has_incumbent_quorum(PartitionId partition, const Candidacy& candidacy) const {
  return primary_.is_leading(partition) && std::ranges::any_of(candidacy.voters, [&](const Voter& voter) {
           return voter.promise && voter.promise->rival_term < primary_.get_term(partition) &&
                  primary_.is_follower(partition, *voter.link);
         });
}

bool Election::is_quorum(const Candidacy& candidacy, absl::FunctionRef<bool(const Voter&)> is_witness) const {
  NodeId missing_node = candidacy.has_restarted ? context_.id.node : kNoNode;
  for (const Voter& voter : candidacy.voters) {
    if (!is_witness(voter)) {
      if (missing_node != kNoNode && missing_node != voter.shard.node) {
        return false;
      }
      missing_node = voter.shard.node;
    }
  }
  return true;
}

void Election::count_votes(PartitionId partition, Candidacy& candidacy) {
  if (has_incumbent_quorum(partition, candidacy)) {
    promise_term(partition, candidacy.term, context_.id);
    return win_election(partition);
  }
  // A primary without a follower commits nothing. It can serve readers, but no other holder would name it to them.
  const bool is_useful =
      (is_first_holder(partition) && !candidacy.is_handover) ||
      std::ranges::any_of(candidacy.voters, [](const Voter& voter) { return voter.is_holder && voter.promise; });
  if (!is_useful || !is_quorum(candidacy, &Voter::is_witness)) {
    return;
  }
  // A slow voter may have the latest copy, and the merge would wait for it. So it counts as silent if the others
  // answer.
  const auto is_fast_witness = [](const Voter& voter) { return voter.is_witness() && !voter.promise->is_slow; };
  if (is_quorum(candidacy, is_fast_witness)) {
    for (Voter& voter : candidacy.voters) {
      voter.promise = is_fast_witness(voter) ? voter.promise : std::nullopt;
    }
  } else if (candidacy.idle_tick_count < kVoterTimeoutTicks) {
    return;
  }
  promise_term(partition, candidacy.term, context_.id);
  adopt_latest_copy(partition, candidacy);
}

void Election::adopt_latest_copy(PartitionId partition, Candidacy& candidacy) {
  const PartitionInfo& assignment = get_assignment(partition);
  const Promise own = describe_copy(partition);
  Voter* source = nullptr;
  EntryIndex committed_index = std::max(own.committed_index, assignment.min_last_index);
  for (Voter& voter : candidacy.voters) {
    if (voter.is_witness()) {
      source = get_rank(*voter.promise) > get_rank(source != nullptr ? *source->promise : own) ? &voter : source;
      const bool is_of_history = voter.promise->copy_term >= assignment.history_epoch;
      committed_index = std::max(committed_index, is_of_history ? voter.promise->committed_index : 0);
    }
  }
  candidacy.committed_index = committed_index;
  const Promise& latest = source != nullptr ? *source->promise : own;
  if (primary_.is_leading(partition) && source == nullptr && own.last_index >= committed_index) {
    return win_election(partition);
  }
  // The role's state of an incumbent belongs to a log that is about to change.
  primary_.stop_leading(partition);
  if (latest.branch_id != assignment.branch_id || latest.copy_term < assignment.min_copy_epoch ||
      latest.copy_term >= candidacy.term || latest.last_index < committed_index) {
    return block_election(partition, "the latest copy is not of the map's history");
  }
  if (store_.get_partition(partition).has_holes()) {
    return block_election(partition, "this copy is damaged");
  }
  // A prefix that has all committed entries only needs the rest of the tail.
  const bool is_prefix = own.copy_term == latest.copy_term && own.branch_id == latest.branch_id &&
                         std::max(committed_index, latest.gap.last_index) <= own.last_index;
  if (source == nullptr && !find_needed_absent_entry(store_.get_partition(partition))) {
    win_election(partition);
  } else if (is_prefix) {
    merge_copies(partition, candidacy);
  } else if (latest.gap.is_empty()) {
    candidacy.phase = Candidacy::Phase::kAdopting;
    candidacy.idle_tick_count = 0;
    source->offer_round = 1;
    follower_.adopt_copy(partition, candidacy.term, source->shard, create_end_handler(partition, candidacy));
    send_prepares(partition, candidacy);
  } else {
    block_election(partition, "the latest copy has a gap");
  }
}

void Election::merge_copies(PartitionId partition, Candidacy& candidacy) {
  candidacy.phase = Candidacy::Phase::kMerging;
  candidacy.idle_tick_count = 0;
  std::vector<ShardId> sources;
  for (Voter& voter : candidacy.voters) {
    if (voter.is_witness()) {
      ++voter.offer_round;
      sources.push_back(voter.shard);
    }
  }
  follower_.stop_following(partition, false);
  restorer_.start_election_merge(partition, candidacy.term, std::move(sources),
                                 create_end_handler(partition, candidacy));
  send_prepares(partition, candidacy);
}

std::function<void()> Election::create_end_handler(PartitionId partition, const Candidacy& candidacy) {
  return [this, partition, term = candidacy.term, phase = candidacy.phase] {
    ended_phases_.emplace_back(partition, term, phase);
    continue_task_.schedule();
  };
}

void Election::continue_candidacies() {
  for (const auto& [partition, term, phase] : std::exchange(ended_phases_, {})) {
    const auto candidacy = candidacies_.find(partition);
    if (candidacy == candidacies_.end() || candidacy->second.term != term || candidacy->second.phase != phase) {
      continue;
    }
    const PartitionCopy& copy = store_.get_partition(partition);
    if (!copy.has_holes() && !find_needed_absent_entry(copy)) {
      win_election(partition);
    } else if (phase == Candidacy::Phase::kAdopting) {
      merge_copies(partition, candidacy->second);
    } else {
      block_election(partition, "no voter has the payload of an entry that may be committed");
    }
  }
}

void Election::apply_known_commits(PartitionId partition, EntryIndex committed_index) {
  if (!primary_.is_leading(partition)) {
    store_.commit(partition, std::min(committed_index, store_.get_partition(partition).header.last_index),
                  [](const Entry& /*entry*/) {});
  }
}

void Election::win_election(PartitionId partition) {
  const EntryIndex committed_index = candidacies_.at(partition).committed_index;
  Partition& state = partitions_[partition];
  const ShardId silent_shard = candidacies_.at(partition).silent_shard;
  const std::optional<Handover> request = candidacies_.at(partition).request;
  end_candidacy(partition);
  // The map of a later epoch is applied in one of the next steps.
  if (state.epoch == get_assignment(partition).epoch) {
    spdlog::debug("partition {} is led in term {}", partition, state.promised_term);
    state.has_won_handover = request.has_value();
    state.win_time = context_.loop.get_time();
    (state.has_won_handover ? handover_count_ : takeover_count_) += is_first_holder(partition) ? 0 : 1;
    state.has_primary = true;
    state.silent_tick_count = state.leaderless_tick_count = 0;
    apply_known_commits(partition, committed_index);
    primary_.start_term(partition, state.promised_term, silent_shard, request);
  }
}

void Election::block_election(PartitionId partition, std::string_view reason) {
  spdlog::debug("partition {} needs a comparison of its copies: {}", partition, reason);
  end_candidacy(partition);
  partitions_[partition].is_blocked = true;
}

void Election::watch_candidacy(PartitionId partition, Candidacy& candidacy) {
  Partition& state = partitions_[partition];
  const bool is_voting = candidacy.phase == Candidacy::Phase::kVoting;
  const LogPosition end_position = store_.get_partition(partition).end_position;
  // An offer may need a new link, which can take most of the timeout on a shard that is short of CPU time.
  const size_t offer_count = std::max(candidacy.offer_count, restorer_.count_offers(partition));
  const bool has_new_offer = std::exchange(candidacy.offer_count, offer_count) != offer_count;
  const bool has_progressed =
      (std::exchange(candidacy.end_position, end_position) != end_position || has_new_offer) && !is_voting;
  candidacy.idle_tick_count = has_progressed ? 0 : candidacy.idle_tick_count + 1;
  state.leaderless_tick_count = has_progressed ? 0 : state.leaderless_tick_count;
  // A voting phase that nobody has outbid keeps its term, so that a long outage does not use up the epoch's terms.
  if (is_voting ? state.highest_term > candidacy.term : candidacy.idle_tick_count >= kProgressTimeoutTicks) {
    start_candidacy(partition, candidacy.is_handover && is_voting);
  } else {
    send_prepares(partition, candidacy);
  }
}

}  // namespace eagerpipe::replication
