// The part of Primary that moves partitions away from a slow backup, or from this shard if it is the slow one.
#include <algorithm>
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
/// The role would have reported a lag after this many rounds.
constexpr uint32_t kLagDetectionRounds = 4;
/// A stream that lags at this multiple of its usual rate is catching up. After kCatchUpRounds, its rate has risen
/// instead.
constexpr double kMinCatchUpRatio = 1.1;
constexpr uint32_t kCatchUpRounds = 16;

}  // namespace

double Primary::Partition::estimate_byte_rate(TimePoint now) const {
  const double age = std::max(to_seconds(now - acquisition_time) / to_seconds(PartitionLoad::kTimeConstant), 0.5);
  return byte_rate.get_rate(now) / -std::expm1(-age);
}

bool Primary::is_catching_up(std::optional<TimePoint> time) const {
  return time && context_.loop.get_time() - *time < kCatchUpRounds * kTicksPerRound * kTickInterval;
}

void Primary::review_delays(Duration write_delay) {
  write_delay_.update(write_delay > 0s ? std::optional(write_delay) : std::nullopt);
  bool has_sample = write_delay_.get_current().has_value();
  std::vector<Duration> queue_delays;
  std::vector<Duration> base_delays;
  for (const auto& [id, link] : links_.get_links()) {
    base_delays.push_back(link->get_base_delay());
    if (const std::optional<Duration> delay = link->get_delay().get()) {
      queue_delays.push_back(*delay - std::min(*delay, link->get_base_delay()));
      has_sample |= link->get_delay().get_current().has_value();
    }
  }
  // A queue on most links is this shard's. With a single link in use, a change of the backup shows which end is slow.
  const Duration queue_delay = queue_delays.size() > 1 ? compute_lower_median(std::move(queue_delays)) : 0s;
  const Duration delay = std::max(queue_delay, write_delay_.get().value_or(0s));
  shard_delay_ += (std::min(delay, kMaxDelaySample) - shard_delay_) / (kShardDelayAveragingTime / kTickInterval);
  slowness_.update(has_sample ? std::optional(delay) : std::nullopt, 0s);
  const Duration usual_delay = delay + (base_delays.empty() ? 0s : compute_lower_median(std::move(base_delays)));
  usual_commit_delay_ +=
      (std::min(usual_delay, kMaxDelaySample) - usual_commit_delay_) / (kShardDelayAveragingTime / kTickInterval);
  for (const auto& [id, link] : links_.get_links()) {
    link->get_slowness().update(link->get_delay().get_current(), usual_delay);
  }
  if (++tick_count_ % kTicksPerRound != 0 || !moves_partitions_) {
    return;
  }
  measure_usual_rates();
  if (is_catching_up(inheritance_time_)) {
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
  if (backup.get_slowness().get_duration() < get_remedy_cost(store_.get_partition(partition).used_bytes) ||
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

void Primary::measure_usual_rates() {
  for (const PartitionId partition : led_partitions_) {
    Partition& state = partitions_[partition];
    if (!state.is_acquired) {
      continue;
    }
    const bool is_lagging = lags_.contains(partition);
    state.lagging_round_count = is_lagging ? state.lagging_round_count + 1 : 0;
    state.steady_round_count = is_lagging ? 0 : state.steady_round_count + 1;
    if (state.steady_round_count > kLagDetectionRounds) {
      const double byte_rate = state.estimate_byte_rate(context_.loop.get_time());
      state.usual_byte_rate =
          std::lerp(state.usual_byte_rate, byte_rate, state.usual_byte_rate == 0 ? 1 : 1.0 / kCatchUpRounds);
    }
  }
}

void Primary::relieve_lag(PartitionId partition, PartitionLag lag, double stream_byte_rate) {
  const TimePoint now = context_.loop.get_time();
  const Partition& state = partitions_[partition];
  const double byte_rate = state.estimate_byte_rate(now);
  const bool is_above_usual_rate = state.usual_byte_rate > 0 && state.lagging_round_count < kCatchUpRounds &&
                                   byte_rate > kMinCatchUpRatio * state.usual_byte_rate;
  // A stream that shares its path with many others, or that fills the stages, would lag on any holder.
  if (!moves_partitions_ || !state.may_move() || is_above_usual_rate || is_catching_up(takeover_time_) ||
      state.lagging_round_count == 0 || stream_byte_rate < byte_rate / 2 || handler_->has_backlog(partition) ||
      !move_backoffs_[partition].is_due(now)) {
    return;
  }
  // A primary that lags with its second backup too is probably the cause itself.
  if (lag == PartitionLag::kReplication && !state.has_exchanged_followers) {
    if (try_exchange_followers(partition)) {
      move_backoffs_[partition].record_move(now);
    }
  } else if (lag != PartitionLag::kLongTransfer &&
             !is_clearly_slower(state.replicas[0].link->get_shard_delay(), shard_delay_)) {
    try_hand_over(partition, false);
  }
}

bool Primary::try_hand_over(PartitionId partition, bool keeps_payloads) {
  const PartitionInfo& assignment = get_assignment(partition);
  const ShardId successor = find_complete_backup(partition);
  const TimePoint now = context_.loop.get_time();
  // The map must be able to follow, or this shard would reclaim the partition. A second handover waits until the map
  // shows the first, and none interrupts a repair.
  if (!successor.is_valid() || now - context_.map.get_confirmation_time() > kMaxConfirmationAge ||
      assignment.get_primary() != context_.id || !assignment.retired_holders.empty()) {
    return false;
  }
  const Partition& state = partitions_[partition];
  const ShardId backup = keeps_payloads || !may_become_backup(partition, state.replicas[1])
                             ? context_.id
                             : state.replicas[1].link->get_shard();
  spdlog::debug("partition {} is handed over; the shard's delay is {} ms", partition, shard_delay_ / 1ms);
  state.replicas[0].link->send_handover({partition, state.term, backup, state.estimate_byte_rate(now)});
  move_backoffs_[partition].record_move(now);
  return true;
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
  state.has_exchanged_followers = true;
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
