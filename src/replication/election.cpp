#include "replication/election.h"

#include <algorithm>

#include "base/error.h"
#include "replication/release_set.h"
#include "routing/epoch.h"

namespace eagerpipe::replication {
namespace {

/// The backup campaigns after this many ticks without a message from the primary. Each later holder waits
/// kTimeoutTicksPerHolder longer, so that the one with the payloads usually wins unopposed.
constexpr uint32_t kElectionTimeoutTicks = 5;
constexpr uint32_t kTimeoutTicksPerHolder = 2;
/// A closed link shortens that wait to this. A primary that still runs reconnects at its next tick.
constexpr uint32_t kReconnectTicks = 2;
/// If the controller has not named an election's winner after this many ticks, it is probably unavailable. The map's
/// first holder then takes the partition back, which restores the balance, and serves those who only read the map.
constexpr uint32_t kReclaimTicks = 50;
/// The controller must still have the time to adopt the handover before that.
constexpr Duration kMaxBackupWait = 1500ms;

}  // namespace

Election::Election(const ShardContext& context, LogStore& store, StepQueue& steps, PartitionTable table,
                   Primary& primary, Follower& follower, Restorer& restorer, RestoreSource& source)
    : context_(context),
      store_(store),
      steps_(steps),
      table_(table),
      primary_(primary),
      follower_(follower),
      restorer_(restorer),
      source_(source),
      partitions_((context.map.get().*table).size()),
      announcer_(context.transport, partitions_.size(),
                 [this](PartitionId partition) {
                   return partitions_[partition].has_primary_changed ? std::optional(get_announced_hint(partition))
                                                                     : std::nullopt;
                 }),
      announce_task_(context.loop, [this] { send_announcements(); }),
      retry_task_(context.loop, [this] { retry_waiting_messages(); }),
      continue_task_(context.loop, [this] { continue_candidacies(); }) {
  primary.set_promise_handler(*this);
  follower.set_vote_handler(*this);
}

Election::Membership Election::find_membership(const PartitionInfo& assignment) const {
  if (const Holder* holder = assignment.find_holder(context_.id); holder != nullptr) {
    return holder->incarnation == context_.incarnation ? Membership::kHolder : Membership::kNone;
  }
  const auto retired = std::ranges::find(assignment.retired_holders, context_.id, &RetiredHolder::shard);
  const bool is_retired = retired != assignment.retired_holders.end() && retired->incarnation == context_.incarnation;
  return is_retired ? Membership::kRetired : Membership::kNone;
}

void Election::apply_assignment(PartitionId partition, bool may_vote) {
  const PartitionInfo& assignment = get_assignment(partition);
  Partition& state = partitions_[partition];
  const Membership membership = may_vote ? find_membership(assignment) : Membership::kNone;
  if (state.epoch == assignment.epoch && state.membership == membership) {
    return;
  }
  end_candidacy(partition);
  follower_.stop_following(partition, false);
  source_.end_election_offer(partition);
  state = {.epoch = assignment.epoch,
           .membership = membership,
           .promised_term = state.promised_term,
           .promised_shard = state.promised_shard,
           .rival_term = state.rival_term,
           .highest_term = state.highest_term};
  if (membership == Membership::kNone) {
    member_partitions_.erase(partition);
  } else {
    member_partitions_.insert(partition);
  }
  const bool is_first = membership == Membership::kHolder && is_first_holder(partition);
  if (!is_first) {
    primary_.stop_leading(partition);
  }
  if (membership == Membership::kNone) {
    // The controller may compare this copy or unlist it, so no earlier primary may count on this shard again.
    promise_term(partition, std::max(state.promised_term, assignment.epoch), {});
  } else if (is_first && !assignment.is_appointed) {
    start_candidacy(partition, false);
  } else if (const PartitionCopy& copy = store_.get_partition(partition); is_first) {
    if (copy.header.gap.is_empty() && !find_needed_absent_entry(copy) && state.promised_term <= assignment.epoch) {
      promise_term(partition, assignment.epoch, context_.id);
      state.has_primary = true;
      apply_known_commits(partition, assignment.min_last_index);
      primary_.start_term(partition, assignment.epoch, {}, {});
    } else {
      primary_.stop_leading(partition);
      block_election(partition, "the appointed copy is not complete");
    }
  }
}

void Election::retry_waiting_messages() {
  for (const auto& [key, waiting] : std::exchange(waiting_prepares_, {})) {
    on_prepare(*waiting.link, waiting.prepare);
  }
  follower_.retry_waiting_manifests();
}

void Election::on_link_lost(const PrimaryLink& link) {
  std::erase_if(waiting_prepares_, [&](const auto& waiting) { return waiting.second.link == &link; });
  for (const PartitionId partition : member_partitions_) {
    if (Partition& state = partitions_[partition]; state.has_primary && follower_.is_following(partition, link)) {
      state.silent_tick_count = std::max(state.silent_tick_count, kElectionTimeoutTicks - kReconnectTicks);
    }
  }
}

std::optional<Holder> Election::find_term_owner(PartitionId partition, uint32_t term) const {
  const PartitionInfo& assignment = get_assignment(partition);
  const auto holders = assignment.list_holders();
  const size_t index = (term - assignment.epoch) % kMaxHolderCount;
  return is_term_of_epoch(term, assignment.epoch) && index < holders.size() ? std::optional(holders[index])
                                                                            : std::nullopt;
}

void Election::announce_term(PartitionId partition, uint32_t term) {
  const ShardId previous_primary = get_announced_hint(partition).shard;
  partitions_[partition].announced_term = std::max(partitions_[partition].announced_term, term);
  if (get_announced_hint(partition).shard != previous_primary) {
    partitions_[partition].has_primary_changed = true;
    unannounced_partitions_.insert(partition);
    announce_task_.schedule();
  }
}

PrimaryHint Election::get_announced_hint(PartitionId partition) const {
  const PartitionInfo& assignment = get_assignment(partition);
  const uint32_t term = partitions_[partition].announced_term;
  const std::optional<Holder> owner = find_term_owner(partition, term);
  return owner && assignment.state == PartitionState::kActive
             ? PrimaryHint{partition, term, owner->shard}
             : PrimaryHint{partition, assignment.epoch, assignment.get_primary()};
}

PrimaryHint Election::get_primary_hint(PartitionId partition) const {
  // A voter's redirect can overtake its promise.
  const auto candidacy = candidacies_.find(partition);
  return candidacy != candidacies_.end() ? PrimaryHint{partition, candidacy->second.term, context_.id}
                                         : get_announced_hint(partition);
}

void Election::send_announcements() {
  announcer_.announce_changes(std::exchange(unannounced_partitions_, {}));
  primary_.get_handler().on_primary_changed();
}

VoteHandler::Verdict Election::judge_term(const PrimaryLink& link, PartitionId partition, uint32_t term) const {
  const Partition& state = partitions_[partition];
  if (term >= get_next_epoch(state.epoch)) {
    return Verdict::kWait;
  }
  const PartitionInfo& assignment = get_assignment(partition);
  if (term < state.epoch || assignment.epoch != state.epoch || state.membership == Membership::kNone) {
    return Verdict::kIgnore;
  }
  const std::optional<Holder> owner = find_term_owner(partition, term);
  const Hello& sender = link.get_primary();
  const bool is_owner = owner && owner->shard == sender.primary && owner->incarnation == sender.primary_incarnation;
  return is_owner ? Verdict::kAccept : Verdict::kIgnore;
}

bool Election::precedes_candidate(PartitionId partition, ShardId candidate) const {
  const Partition& state = partitions_[partition];
  const PartitionInfo& assignment = get_assignment(partition);
  return std::ranges::count(assignment.standbys, candidate, &Holder::shard) > 0 &&
         std::ranges::count(assignment.holders, context_.id, &Holder::shard) > 0 &&
         state.membership == Membership::kHolder && !state.is_blocked &&
         state.leaderless_tick_count < kProgressTimeoutTicks && store_.describe_disk_error().empty();
}

void Election::on_prepare(PrimaryLink& link, const Prepare& prepare) {
  const PartitionId partition = prepare.partition;
  const ShardId candidate = link.get_primary().primary;
  Partition& state = partitions_[partition];
  const Verdict verdict = judge_term(link, partition, prepare.term);
  if (verdict == Verdict::kIgnore) {
    return;
  }
  if (verdict == Verdict::kAccept) {
    const bool is_rival = candidate != state.promised_shard && !prepare.is_handover;
    if (is_rival && !state.protects_primary() && precedes_candidate(partition, candidate)) {
      // A refusal would make the standby outbid this shard's own candidacy.
      return;
    }
    const auto own = candidacies_.find(partition);
    const bool is_outbid =
        prepare.term < state.promised_term || (own != candidacies_.end() && prepare.term < own->second.term);
    if (is_outbid || (is_rival && state.protects_primary())) {
      return refuse_term(link, partition, prepare.term);
    }
    announce_term(partition, prepare.term);
  }
  if (verdict == Verdict::kWait || !try_step_down(partition)) {
    waiting_prepares_[{partition, candidate}] = {&link, prepare};
    return;
  }
  if (prepare.term > state.promised_term) {
    end_candidacy(partition);
    promise_term(partition, prepare.term, candidate);
  } else if (state.has_primary) {
    return;
  }
  state.silent_tick_count = 0;
  if (prepare.offer_round == 0) {
    link.send_promise(describe_copy(partition));
  } else {
    state.is_offering = true;
    source_.offer_to_candidate(partition, prepare.term, prepare.offer_round,
                               *get_assignment(partition).find_holder(candidate));
  }
}

VoteHandler::Verdict Election::judge_primary(PrimaryLink& link, PartitionId partition, uint32_t term) {
  Partition& state = partitions_[partition];
  if (const Verdict verdict = judge_term(link, partition, term); verdict != Verdict::kAccept) {
    return verdict;
  }
  if (term < state.promised_term || state.membership != Membership::kHolder) {
    refuse_term(link, partition, term);
    return Verdict::kIgnore;
  }
  announce_term(partition, term);
  if (!try_step_down(partition)) {
    return Verdict::kWait;
  }
  end_candidacy(partition);
  if (term > state.promised_term || !state.promised_shard.is_valid()) {
    promise_term(partition, term, link.get_primary().primary);
  }
  source_.end_election_offer(partition);
  state.has_primary = true;
  state.is_offering = state.is_blocked = false;
  state.silent_tick_count = state.leaderless_tick_count = 0;
  return Verdict::kAccept;
}

bool Election::is_promised_term(PartitionId partition, uint32_t term) const {
  return partitions_[partition].promised_term == term && partitions_[partition].promised_shard.is_valid();
}

void Election::promise_term(PartitionId partition, uint32_t term, ShardId shard) {
  Partition& state = partitions_[partition];
  EAGERPIPE_CHECK(term >= state.promised_term && (shard == context_.id || !primary_.is_leading(partition)));
  const bool is_new_shard = shard != state.promised_shard;
  follower_.stop_following(partition, is_new_shard);
  source_.end_election_offer(partition);
  state.rival_term = is_new_shard ? state.promised_term : state.rival_term;
  state.promised_term = term;
  state.promised_shard = shard;
  if (shard.is_valid()) {
    announce_term(partition, term);
  }
  state.has_primary = state.is_offering = false;
  state.deposed_tick_count = 0;
}

bool Election::try_step_down(PartitionId partition) {
  Partition& state = partitions_[partition];
  if (!primary_.is_leading(partition)) {
    return true;
  }
  state.has_primary = false;
  state.silent_tick_count = 0;
  end_candidacy(partition);
  if (!primary_.is_acquired(partition)) {
    primary_.stop_leading(partition);
    return true;
  }
  primary_.suspend_term(partition);
  if (!std::exchange(state.is_step_down_queued, true)) {
    steps_.add_step([this, partition, &state](int64_t& budget) {
      if (std::exchange(state.is_step_down_queued, false)) {
        budget -= StepQueue::kEntryChangeCost * static_cast<int64_t>(store_.get_partition(partition).get_entry_count());
        primary_.stop_leading(partition);
      }
      retry_task_.schedule();
      return StepQueue::Result::kDone;
    });
  }
  return false;
}

void Election::refuse_term(PrimaryLink& link, PartitionId partition, uint32_t term) {
  const Partition& state = partitions_[partition];
  const auto own = candidacies_.find(partition);
  link.send_refusal({partition, term, own != candidacies_.end() ? own->second.term : state.promised_term,
                     state.protects_primary() ? state.promised_term : 0});
}

Promise Election::describe_copy(PartitionId partition) const {
  const Partition& state = partitions_[partition];
  const CopyHeader& header = store_.get_partition(partition).header;
  return {.partition = partition,
          .term = state.promised_term,
          .rival_term = state.rival_term,
          .copy_term = header.epoch,
          .last_index = header.last_index,
          .committed_index = header.committed_index,
          .gap = header.gap,
          .branch_id = header.branches.empty() ? 0 : header.branches.back().id,
          .is_slow = primary_.get_shard_delay() > kVoterTimeoutTicks * kTickInterval};
}

void Election::run_tick() {
  const absl::flat_hash_set<ShardId> heard_shards = follower_.list_heard_shards();
  for (const PartitionId partition : member_partitions_) {
    if (partitions_[partition].epoch == get_assignment(partition).epoch) {
      watch_primary(partition, heard_shards);
    }
  }
}

void Election::watch_primary(PartitionId partition, const absl::flat_hash_set<ShardId>& heard_shards) {
  Partition& state = partitions_[partition];
  if (state.has_primary && state.promised_shard == context_.id) {
    return;
  }
  const bool is_promised_shard_heard = heard_shards.contains(state.promised_shard);
  const bool is_heard = state.has_primary && is_promised_shard_heard;
  state.silent_tick_count = is_heard ? 0 : state.silent_tick_count + 1;
  state.leaderless_tick_count = is_heard ? 0 : state.leaderless_tick_count + 1;
  if (const auto candidacy = candidacies_.find(partition); candidacy != candidacies_.end()) {
    return is_heard && !candidacy->second.is_handover ? end_candidacy(partition)
                                                      : watch_candidacy(partition, candidacy->second);
  }
  if (state.membership != Membership::kHolder || state.is_blocked) {
    return;
  }
  if (is_heard) {
    if (is_first_holder(partition) && ++state.deposed_tick_count >= kReclaimTicks &&
        !store_.get_partition(partition).has_holes()) {
      start_candidacy(partition, true);
    }
    return;
  }
  // The first holder of a new epoch, and a candidate that runs, may need new links or large manifests before they lead.
  const bool is_primary_due = state.promised_term < state.epoch || is_promised_shard_heard;
  const uint32_t timeout_ticks = is_primary_due ? kProgressTimeoutTicks : kElectionTimeoutTicks;
  if (state.silent_tick_count >= timeout_ticks) {
    const auto holders = get_assignment(partition).list_holders();
    const size_t index = std::ranges::find(holders, context_.id, &Holder::shard) - holders.begin();
    if (state.silent_tick_count >= timeout_ticks + (std::max<size_t>(index, 1) - 1) * kTimeoutTicksPerHolder) {
      start_candidacy(partition, false);
    }
  }
}

void Election::add_to_report(LogReport& report) const {
  for (const PartitionId partition : member_partitions_) {
    const Partition& state = partitions_[partition];
    if (state.has_primary && state.promised_shard == context_.id) {
      const ShardId backup = primary_.find_complete_backup(partition);
      // The controller's new epoch would undo a pending handover, or give the payloads to the slow predecessor again.
      if (primary_.is_handing_over(partition) || (!backup.is_valid() && state.has_won_handover &&
                                                  context_.loop.get_time() < state.win_time + kMaxBackupWait)) {
        continue;
      }
      if (!is_first_holder(partition) || (backup.is_valid() && backup != get_assignment(partition).holders[1].shard)) {
        report.leadership_changes.push_back(
            {partition, state.promised_term, backup, state.has_won_handover || is_first_holder(partition)});
      }
    } else if ((state.is_blocked || state.leaderless_tick_count >= kProgressTimeoutTicks) &&
               is_first_holder(partition)) {
      report.blocked_elections.push_back({partition, state.epoch});
    }
  }
}

}  // namespace eagerpipe::replication
