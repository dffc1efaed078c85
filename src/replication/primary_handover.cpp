// The part of Primary that moves partitions away from a slow backup, or from this shard if it is the slow one.
#include <algorithm>
#include <array>
#include <cmath>

#include <spdlog/spdlog.h>

#include "base/median.h"
#include "replication/primary.h"

namespace eagerpipe::replication {
namespace {

/// A new sink primary makes every stream of the partition replay from its checkpoint, and a new ingress primary
/// discards the stages' work on a backlog.
constexpr int kReplayCostFactor = 3;
/// A leading controller confirms the map at each heartbeat, which a starved machine delays.
constexpr Duration kMaxConfirmationAge = 2s;
constexpr Duration kShardDelayAveragingTime = 500ms;
/// The mean would otherwise remember one long pause for seconds.
constexpr Duration kMaxDelaySample = 1s;
/// A standby must stay below this percentage of its capacity with the partition's payloads, unless they add little.
constexpr uint64_t kMaxNewBackupPercent = 70;
constexpr uint64_t kNegligiblePercent = 5;
constexpr Duration kRoundInterval = kTicksPerRound * kTickInterval;
/// The streams of a failed primary have drained their backlog by then.
constexpr Duration kCatchUpTime = 8s;
/// A handover waits this long for the role's checkpoints, which a backlog or a slow stage may delay.
constexpr Duration kMaxPreparationTime = 600ms;
/// The request is repeated until then, because a new epoch may void it.
constexpr Duration kHandoverTimeout = 1s;

Duration compute_median_delay(std::vector<Duration> delays) {
  return delays.empty() ? 0s : compute_lower_median(std::move(delays));
}

}  // namespace

double Primary::Partition::estimate_byte_rate(TimePoint now) const {
  const double age = std::max(to_seconds(now - acquisition_time) / to_seconds(PartitionLoad::kTimeConstant), 0.5);
  return byte_rate.get_rate(now) / -std::expm1(-age);
}

bool Primary::is_catching_up() const {
  return takeover_time_ && context_.loop.get_time() - *takeover_time_ < kCatchUpTime;
}

void Primary::review_delays(Duration write_delay) {
  write_delay_.update(write_delay > 0s ? std::optional(write_delay) : std::nullopt);
  bool has_sample = write_delay_.get_current().has_value();
  std::vector<Duration> queue_delays;
  std::vector<Duration> base_delays;
  std::vector<Duration> follower_delays;
  for (const auto& [id, link] : links_.get_links()) {
    base_delays.push_back(link->get_base_delay());
    follower_delays.push_back(link->get_shard_delay());
    if (const std::optional<Duration> delay = link->get_delay().get()) {
      queue_delays.push_back(*delay - std::min(*delay, link->get_base_delay()));
      has_sample |= link->get_delay().get_current().has_value();
    }
  }
  // A queue on most links is this shard's. With a single link in use, a change of the backup shows which end is slow.
  const Duration queue_delay = queue_delays.size() > 1 ? compute_lower_median(std::move(queue_delays)) : 0s;
  const Duration delay = std::max(queue_delay, write_delay_.get().value_or(0s));
  // A shard that has handed everything over must not look fast at once.
  const Duration averaging_time =
      led_partitions_.empty() && delay < shard_delay_ ? FadingDelay::kFadingTime : kShardDelayAveragingTime;
  shard_delay_ += (std::min(delay, kMaxDelaySample) - shard_delay_) / (averaging_time / kTickInterval);
  slowness_.update(has_sample ? std::optional(delay) : std::nullopt, compute_median_delay(std::move(follower_delays)));
  const Duration usual_delay = delay + compute_median_delay(std::move(base_delays));
  usual_commit_delay_ +=
      (std::min(usual_delay, kMaxDelaySample) - usual_commit_delay_) / (kShardDelayAveragingTime / kTickInterval);
  for (const auto& [id, link] : links_.get_links()) {
    link->get_slowness().update(link->get_delay().get_current(), usual_delay);
  }
  if (++tick_count_ % kTicksPerRound != 0 || !moves_partitions_) {
    return;
  }
  end_round();
  if (is_catching_up()) {
    return;
  }
  if (slowness_.get_duration() >= get_remedy_cost(0)) {
    move_partitions(nullptr, [this](PartitionId partition) { return try_leave_this_shard(partition); });
  }
  for (const auto& [id, link] : links_.get_links()) {
    if (link->get_slowness().get_duration() >= get_remedy_cost(0)) {
      move_partitions(link.get(), [this](PartitionId partition) { return try_leave_backup(partition); });
    }
  }
}

void Primary::move_partitions(const FollowerLink* backup_link, absl::FunctionRef<bool(PartitionId)> try_move) {
  const TimePoint now = context_.loop.get_time();
  std::vector<std::pair<double, PartitionId>> loads;
  double budget = 0;
  for (const PartitionId partition : led_partitions_) {
    const Partition& state = partitions_[partition];
    if (state.may_move() && (backup_link == nullptr || state.replicas.front().link.get() == backup_link) &&
        !handler_->has_bulk_transfer(partition)) {
      loads.emplace_back(state.estimate_byte_rate(now), partition);
      budget += kMaxRoundFraction * loads.back().first;
    }
  }
  // The heaviest give the most relief for each pause.
  std::ranges::sort(loads, std::greater());
  for (const auto& [byte_rate, partition] : loads) {
    if (budget <= 0 || byte_rate < 1) {
      return;
    }
    budget -= move_backoffs_[partition].is_due(now) && try_move(partition) ? byte_rate : 0;
  }
}

bool Primary::try_leave_backup(PartitionId partition) {
  const FollowerLink& backup = *partitions_[partition].replicas[0].link;
  const FollowerLink& standby = *partitions_[partition].replicas[1].link;
  const Duration standby_delay =
      std::max({standby.get_delay().get().value_or(0s), standby.get_base_delay(), standby.get_shard_delay()});
  // A stream that has more to send keeps a queue on the link to any backup, so only its trials can compare them.
  if ((lags_.contains(partition) && partitions_[partition].has_dominant_stream) ||
      backup.get_slowness().get_duration() < get_remedy_cost(store_.get_partition(partition).used_bytes) ||
      !is_clearly_slower(*backup.get_delay().get(), standby_delay) || !try_exchange_followers(partition)) {
    return false;
  }
  move_backoffs_[partition].record_move(context_.loop.get_time());
  return true;
}

bool Primary::try_leave_this_shard(PartitionId partition) {
  const auto lag = lags_.find(partition);
  const Duration cost =
      get_remedy_cost(store_.get_partition(partition).used_bytes) *
      (table_ == &ClusterMap::sink_partitions || handler_->has_backlog(partition) ? kReplayCostFactor : 1);
  if (slowness_.get_duration() < cost || (lag != lags_.end() && lag->second.first == PartitionLag::kLongTransfer)) {
    return false;
  }
  const auto is_faster = [this](const Replica& replica) {
    return is_usable(replica) && is_clearly_slower(shard_delay_, replica.link->get_shard_delay());
  };
  const auto& replicas = partitions_[partition].replicas;
  if (is_faster(replicas[0])) {
    return try_hand_over(partition, !is_faster(replicas[1]));
  }
  // The standby gets the payloads while the streams continue here, and the partition in a later round.
  return is_faster(replicas[1]) && try_exchange_followers(partition);
}

void Primary::end_round() {
  for (const PartitionId partition : led_partitions_) {
    Partition& state = partitions_[partition];
    state.recent_byte_rate = static_cast<double>(std::exchange(state.round_bytes, 0)) / to_seconds(kRoundInterval);
    const Duration age = context_.loop.get_time() - state.acquisition_time;
    state.usual_byte_rate += (state.recent_byte_rate - state.usual_byte_rate) * to_seconds(kRoundInterval) /
                             to_seconds(std::clamp(age / 2, kRoundInterval, kLoadControl.partition_smoothing_time));
    state.trials.advance_time(kRoundInterval, lags_.contains(partition));
  }
}

void Primary::relieve_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate) {
  Partition& state = partitions_[partition];
  using Duty = HolderTrials::Duty;
  state.needs_other_standby = false;
  state.has_dominant_stream = lag != PartitionLag::kLongTransfer && state.recent_byte_rate <= 2 * stream_byte_rate;
  if ((lag != PartitionLag::kInput && lag != PartitionLag::kReplication) || !moves_partitions_ || !state.may_move() ||
      is_catching_up() || is_handing_over(partition)) {
    return;
  }
  // A stream that shares its path with many others would lag on any holder. So would one that has just become heavy,
  // until the controller has made room for it.
  if (state.recent_byte_rate > 2 * std::min(stream_byte_rate, state.usual_byte_rate)) {
    return;
  }
  const Replica& backup = state.replicas[0];
  const Replica& standby = state.replicas[1];
  const Duration backup_delay = backup.link->get_shard_delay();
  const Duration standby_delay = standby.link->get_shard_delay();
  const bool is_shard_slow = is_clearly_slower(shard_delay_, std::min(backup_delay, standby_delay));
  // A stream that fills the stages would lag on any holder too. A new standby must have answered to be judged.
  if ((!is_shard_slow && handler_->has_backlog(partition)) || (!is_usable(standby) && !standby.is_stalled)) {
    return;
  }
  // The controller needs up to 2 s, so it is asked for the next candidate while this one is on trial.
  state.needs_other_standby = std::ranges::any_of(std::array{Duty::kPrimary, Duty::kBackup}, [&](Duty duty) {
    return state.trials.was_faster(standby.link->get_shard(), duty, stream_byte_rate) == false;
  });
  if (!state.trials.is_measured()) {
    return;
  }
  const auto may_be_faster = [&](const Replica& replica, Duty duty, Duration replaced_delay) {
    return is_usable(replica) && state.trials.was_faster(replica.link->get_shard(), duty, stream_byte_rate)
                                     .value_or(!is_clearly_slower(replica.link->get_shard_delay(), replaced_delay));
  };
  if (lag == PartitionLag::kReplication && !is_shard_slow && !state.trials.has_exhausted_backups()) {
    const ShardId former_backup = backup.link->get_shard();
    if (may_be_faster(standby, Duty::kBackup, backup_delay) && try_exchange_followers(partition)) {
      state.trials.record_trial(former_backup, Duty::kBackup, stream_byte_rate);
      state.needs_other_standby = false;
    } else {
      state.needs_other_standby = true;
    }
    return;
  }
  const bool may_standby_lead = may_be_faster(standby, Duty::kPrimary, shard_delay_);
  const bool may_backup_lead = may_be_faster(backup, Duty::kPrimary, shard_delay_);
  if (!may_backup_lead && !may_standby_lead) {
    state.needs_other_standby = true;
  } else if (!state.trials.is_handover_due()) {
    return;
  } else if (!may_backup_lead || (may_standby_lead && is_clearly_slower(backup_delay, standby_delay))) {
    // It gets the partition as soon as it has the payloads.
    state.needs_other_standby &= !try_exchange_followers(partition);
  } else if (try_hand_over(partition, !is_shard_slow && !may_standby_lead)) {
    state.trials.record_trial(context_.id, Duty::kPrimary, stream_byte_rate);
    state.needs_other_standby = false;
  }
}

bool Primary::may_hand_over(PartitionId partition) const {
  const PartitionInfo& assignment = get_assignment(partition);
  const auto is_running = [this](const RetiredHolder& retired) {
    return context_.map.get().is_incarnation_running(retired.shard.node, retired.incarnation);
  };
  // The map must be able to follow, or this shard would reclaim the partition. A second handover waits until the map
  // shows the first, and none interrupts a repair.
  return partitions_[partition].may_move() && find_complete_backup(partition).is_valid() &&
         context_.loop.get_time() - context_.map.get_confirmation_time() <= kMaxConfirmationAge &&
         assignment.get_primary() == context_.id && std::ranges::all_of(assignment.retired_holders, is_running);
}

bool Primary::try_hand_over(PartitionId partition, bool keeps_payloads) {
  if (!may_hand_over(partition)) {
    return false;
  }
  const TimePoint now = context_.loop.get_time();
  pending_handovers_.try_emplace(partition, PendingHandover{keeps_payloads, now});
  move_backoffs_[partition].record_move(now);
  handler_->prepare_move(partition);
  return true;
}

void Primary::continue_handovers() {
  const TimePoint now = context_.loop.get_time();
  std::erase_if(pending_handovers_, [now](const auto& entry) { return now > entry.second.time + kHandoverTimeout; });
  for (const auto& [partition, handover] : pending_handovers_) {
    if (may_hand_over(partition) && (handler_->prepare_move(partition) || now >= handover.time + kMaxPreparationTime)) {
      const Partition& state = partitions_[partition];
      const ShardId backup = handover.keeps_payloads || !may_become_backup(partition, state.replicas[1])
                                 ? context_.id
                                 : state.replicas[1].link->get_shard();
      spdlog::debug("partition {} is handed over; the shard's delay is {} ms", partition, shard_delay_ / 1ms);
      state.replicas[0].link->send_handover({partition, state.term, backup, state.trials});
    }
  }
}

bool Primary::is_usable(const Replica& replica) const {
  return !replica.is_stalled && replica.is_streaming() && replica.session->acknowledged_index &&
         context_.map.get().nodes[replica.link->get_shard().node].state == NodeState::kUp;
}

bool Primary::may_become_backup(PartitionId partition, const Replica& standby) const {
  if (!is_usable(standby)) {
    return false;
  }
  // A substitute has the payloads that are newer than its session.
  const uint64_t used_bytes = store_.get_partition(partition).used_bytes;
  const uint64_t missing_bytes =
      standby.is_awaited ? std::min(used_bytes, standby.session->manifest_used_bytes) : used_bytes;
  const LogUsage usage = standby.link->get_usage();
  return missing_bytes < usage.capacity_bytes / 100 * kNegligiblePercent ||
         !usage.exceeds_percent(kMaxNewBackupPercent, missing_bytes);
}

bool Primary::try_exchange_followers(PartitionId partition) {
  Partition& state = partitions_[partition];
  if (!state.has_backup_and_standby() || !may_become_backup(partition, state.replicas[1])) {
    return false;
  }
  std::swap(state.replicas[0], state.replicas[1]);
  for (Replica& replica : state.replicas) {
    replica.is_standby = !replica.is_standby;
    replica.is_awaited = false;
    end_session(replica.session);
  }
  spdlog::debug("partition {} exchanges its backup and its standby", partition);
  handler_->prepare_move(partition);
  state.replicas[0].backfill_time = context_.loop.get_time() + kMaxPreparationTime;
  ++exchange_count_;
  choose_followers(partition);
  return true;
}

ShardId Primary::find_complete_backup(PartitionId partition) const {
  const Partition& state = partitions_[partition];
  if (!state.has_backup_and_standby() || !state.durable_index) {
    return {};
  }
  const Replica& backup = state.replicas.front();
  return is_usable(backup) && backup.session->is_complete ? backup.link->get_shard() : ShardId{};
}

}  // namespace eagerpipe::replication
