#include "ingress/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr Duration kUpdateInterval = 100ms;
/// A shorter shortage is a burst, as when many streams open. The streams of this time before a shortage are new.
constexpr Duration kMaxBurstTime = 4s;
/// A long queue starts a limit this soon only if that helps established streams, if the backlog is large, or if the
/// shard still gets no CPU time for this long.
constexpr Duration kMaxHarmfulBurstTime = 600ms;
/// A shortage ends after this time without its signs.
constexpr Duration kShortageLifetime = 1s;
/// The same after ingress, where a limited stream may get only a result per second.
constexpr Duration kDownstreamLifetime = 2s;

/// Excess writes wait for this long after a live chunk that had a backlog behind it.
constexpr Duration kLiveBacklogLifetime = 300ms;

/// A result is late if the stream's next chunk has waited this long.
constexpr Duration kMaxResultDelay = 1s;
/// An older backlog makes new streams yield. In a shortage after ingress, it gives an excess stream a ResultWindow.
constexpr Duration kMaxExcessDelay = 300ms;
/// A stage above this utilization explains late results.
constexpr double kSaturatedUtilization = 0.9;

/// A standing delay is a queue from the first value on. It is long if it holds the third value, or exceeds the second,
/// because at low rates the random arrival of a few chunks causes such delays.
constexpr Duration kMinQueueDelay = 20ms;
constexpr Duration kMaxQueueDelay = 300ms;
constexpr double kLongQueueBytes = 1e6;
/// The time constant with which the log's base delay rises, and the peak rate falls.
constexpr Duration kEstimateLifetime = 30s;
/// A less busy shard has the CPU time to read all its input from the log, and its queues are those of ports or disks.
constexpr double kBusyUtilization = 0.5;
/// A thread that waits for a processor looks idle, but its timers are this late.
constexpr Duration kStarvedLateness = 200ms;

/// For established streams, the queue is kept this many times shorter than a long one, because no scheduler orders the
/// taps' frames at the ports.
constexpr int kThresholdPerTarget = 4;
/// The window starts with the bytes of this time, because earlier grants still keep the shard busy.
constexpr Duration kInitialWindowTime = 30ms;
constexpr double kMinWindowBytes = 64U << 10;
/// While a queue stands, the window approaches the forward cache's size divided by this, so no chunk is read back.
constexpr double kCachePerWindow = 2;
/// The window's change per update.
constexpr double kWindowFactor = 1.15;
/// The window narrows only while the shard admits this fraction of its peak rate, so a delay that does not come from
/// the load costs little throughput. The second fraction applies while an established stream lags.
constexpr double kMinRateFraction = 0.85;
constexpr double kMinLagRateFraction = 0.5;
constexpr double kMeanRateWeight = 0.1;

/// Beyond this rate of busy replies, the retry delay grows from kMinRetryDelay up to LoadControl::max_retry_delay.
constexpr double kMaxRefusalsPerSecond = 500;
constexpr Duration kMinRetryDelay = 300ms;

void update_start_time(std::optional<TimePoint>& start_time, bool is_active, TimePoint now) {
  start_time = is_active ? std::optional(start_time.value_or(now)) : std::nullopt;
}

/// A bulk transfer always has a backlog, and a lane's results wait for the other lanes.
bool is_delay_unusual(const IngressStream& stream) {
  return stream.get_rate().is_paced() && !stream.get_log().get_record().lanes.is_lane();
}

}  // namespace

Admission::Admission(const ShardContext& context, const ReplicatedLog& log, const NodeSelector& selector,
                     const TenantUsages& tenants, bool is_enabled)
    : context_(context),
      log_(log),
      selector_(selector),
      tenants_(tenants),
      is_enabled_(is_enabled),
      headroom_end_time_s_(context.loop.get_wall_time_s() + kMaxBurstTime / 1s) {}

bool Admission::is_established(const IngressStream& stream, uint64_t byte_count) const {
  return !is_new(stream) && stream.get_rate().covers_arrival(byte_count, context_.loop.get_time());
}

bool Admission::is_new(const IngressStream& stream) const {
  return stream.get_log().get_record().creation_time_s > established_end_time_s_;
}

bool Admission::must_yield(const IngressStream& stream) const {
  // Yielding needs less evidence than a limit if it helps established streams. Otherwise it would only put all routes
  // behind the replication at this node's ports.
  const bool is_urgent =
      is_recent(overdue_result_time_, kShortageLifetime) && is_recent(established_chunk_time_, kMaxBurstTime);
  return (is_downstream_short() || is_urgent) && is_new(stream);
}

bool Admission::is_tenant_above_share(const TenantUsage& tenant) const {
  const TimePoint now = context_.loop.get_time();
  return tenants_.size() > 1 &&
         tenant.byte_rate.get_rate(now) * static_cast<double>(tenants_.size()) > admitted_rate_.get_rate(now);
}

bool Admission::is_downstream_short() const {
  return is_recent(downstream_shortage_time_, kDownstreamLifetime) || selector_.get_bottleneck().utilization > 1;
}

Overload Admission::get_overload() const {
  if (is_ingress_short()) {
    return Overload::kIngress;
  }
  return is_downstream_short() ? Overload::kDownstream : Overload::kNone;
}

bool Admission::is_replication_congested(PartitionId partition) const {
  // The ports serve all taps' connections alike, so only these waits leave a live stream its rate (P3).
  if (is_recent(live_backlog_time_, kLiveBacklogLifetime) && !is_ingress_short()) {
    return true;
  }
  // In an overload all traffic may be excess, and it needs a longer queue to use a slow log fully.
  const Duration threshold = std::max(compute_delay_threshold() / (is_ingress_short() ? 1 : 2), kMinQueueDelay);
  return log_.get_replication_delay(partition) > 2 * base_log_delay_.value_or(0s) + threshold;
}

Duration Admission::draw_retry_delay() {
  const TimePoint now = context_.loop.get_time();
  refusal_rate_.add(1, now);
  const Duration delay =
      std::clamp(from_seconds(to_seconds(kMinRetryDelay) * refusal_rate_.get_rate(now) / kMaxRefusalsPerSecond),
                 kMinRetryDelay, kLoadControl.max_retry_delay);
  return draw_delay(context_.loop, delay / 5, delay);
}

void Admission::record_chunk(IngressStream& stream, const ChunkInfo& chunk, bool is_queued) {
  const TimePoint now = context_.loop.get_time();
  stream.get_tenant_usage().byte_rate.add(chunk.byte_count, now);
  admitted_rate_.add(chunk.byte_count, now);
  if (const uint64_t id = stream.get_log().get_id(); id != last_stream_id_) {
    contention_time_ = std::exchange(last_stream_id_, id) != 0 ? EventTime(now) : std::nullopt;
  }
  if (is_queued) {
    queued_chunk_time_ = now;
  } else if (stream.get_rate().covers_arrival(chunk.byte_count, now)) {
    paced_chunk_time_ = now;
    established_chunk_time_ = is_new(stream) ? established_chunk_time_ : now;
  }
  // A stream that has waited for grants catches up like a bulk transfer.
  if (!is_ingress_short() && !stream.get_result_window().is_active(now)) {
    stream.get_rate().record_header(chunk.sequence, is_queued);
  }
  recovery_time_ = stream.is_recovering() ? now : recovery_time_;
  const Duration delay = stream.get_backlog_age();
  if (delay <= kMaxExcessDelay || !is_enabled_) {
    return;
  }
  // A backlog that replays explain is no evidence against the new streams.
  if (!is_recent(recovery_time_, kMaxBurstTime) && is_delay_unusual(stream)) {
    overdue_result_time_ = now;
  }
  const bool is_excess = !stream.is_recovering() && !is_established(stream, chunk.byte_count);
  if (is_excess ? limits_excess_ : limits_established_ && delay > kMaxEstablishedDelay) {
    stream.get_result_window().activate(now);
  }
}

void Admission::record_results(IngressStream& stream, uint64_t byte_count) {
  const TimePoint now = context_.loop.get_time();
  result_rate_.add(static_cast<double>(byte_count), now);
  if (backlog_.is_draining()) {
    stream.get_result_window().deactivate();
  } else if (stream.get_result_window().is_active(now)) {
    stream.get_result_window().record_results(byte_count, now);
  }
  if (stream.get_backlog_age() <= (stream.is_recovering() ? kMaxEstablishedDelay : kMaxResultDelay) || !is_enabled_ ||
      !is_recent(contention_time_, kMaxBurstTime)) {
    return;
  }
  // One stream can exceed the core that computes it, however much capacity is free. So unless a stage reports the
  // shortage, only the delays of several streams show one.
  const StageSummary& stage = selector_.get_bottleneck();
  bool is_shortage =
      stage.utilization > kSaturatedUtilization || from_seconds(stage.standing_delay_s) > compute_delay_threshold();
  if (is_delay_unusual(stream)) {
    is_shortage |= is_recent(late_result_time_, kShortageLifetime) && late_stream_id_ != stream.get_log().get_id();
    late_result_time_ = now;
    late_stream_id_ = stream.get_log().get_id();
  }
  downstream_shortage_time_ = is_shortage ? now : downstream_shortage_time_;
}

void Admission::run_maintenance(Duration next_delay) {
  const TimePoint now = context_.loop.get_time();
  if (is_enabled_ && scheduled_time_ >= kUpdateInterval) {
    const Duration interval = update_time_ ? now - *update_time_ : scheduled_time_;
    double log_backlog_bytes = 0;
    for (const auto& [name, tenant] : tenants_) {
      log_backlog_bytes += static_cast<double>(tenant->backlog_bytes);
    }
    backlog_.update(log_backlog_bytes + static_cast<double>(tap_backlog_bytes_), admitted_rate_.get_rate(now),
                    is_recent(ingress_shortage_time_, kShortageLifetime) || downstream_start_time_, interval);
    update_ingress_shortage(interval - scheduled_time_);
    update_downstream_shortage(log_backlog_bytes);
    update_new_streams();
    update_time_ = now;
    scheduled_time_ = {};
  }
  scheduled_time_ += next_delay;
  queue_.serve_waiters(now);
  while (!silent_waiters_.empty() && now - silent_waiters_.front().request_time_ >= kMaxSilentWait) {
    StreamGrant& grant = silent_waiters_.front();
    silent_waiters_.pop_front();
    // A stream that its ResultWindow holds back has no late results any more.
    downstream_shortage_time_ = grant.is_held_by_result_window() ? now : downstream_shortage_time_;
    grant.handler_.on_grant_late();
  }
}

void Admission::update_ingress_shortage(Duration timer_lateness) {
  const TimePoint now = context_.loop.get_time();
  const Duration log_delay = measure_log_queue_delay();
  const Duration threshold = compute_delay_threshold();
  const bool is_starved = timer_lateness > kStarvedLateness;
  // Reading chunks back from the log costs CPU time, so a busy shard that falls behind would not recover by itself.
  const bool is_reading_back =
      cache_overflow_time_ > update_time_ && context_.loop.measure_utilization() > kBusyUtilization;
  // Bulk transfers always keep the log's queue full, which is a shortage only if it delays a paced stream.
  const bool has_paced_traffic = is_recent(paced_chunk_time_, kMaxBurstTime);
  const bool is_queue_long = is_starved || is_reading_back || context_.transport.is_saturated() ||
                             (has_paced_traffic && log_delay > threshold);
  // Flow control can keep the queue of saturated slow ports short, and the rest of it is at the taps.
  const bool has_tap_queue =
      has_paced_traffic && log_delay > kMinQueueDelay && is_recent(queued_chunk_time_, kShortageLifetime);
  update_start_time(long_queue_start_time_, is_queue_long, now);
  update_start_time(queue_start_time_, is_queue_long || has_tap_queue, now);
  ingress_shortage_time_ = queue_start_time_ || !queue_.empty() ? now : ingress_shortage_time_;

  const double rate = admitted_rate_.get_rate(now);
  mean_rate_ = std::lerp(mean_rate_, rate, kMeanRateWeight);
  const bool is_harmful = (is_recent(established_chunk_time_, kMaxBurstTime) || backlog_.is_large() ||
                           timer_lateness > kMaxHarmfulBurstTime) &&
                          has_lasted(long_queue_start_time_, kMaxHarmfulBurstTime);
  // A starved shard loses its taps' links, and with them their announcements.
  if (!is_recent(ingress_shortage_time_, kShortageLifetime) || (backlog_.is_draining() && !is_starved)) {
    window_bytes_.reset();
  } else if (is_ingress_short() && is_starved) {
    // Its delay is the wait for a processor, which a narrow window would only add to each turn.
    window_bytes_ = std::max(rate * to_seconds(GrantQueue::kChargePeriod), kMinWindowBytes);
  } else if (is_ingress_short()) {
    resize_window(is_queue_long, is_queue_long || log_delay > threshold / kThresholdPerTarget);
  } else if ((is_harmful || has_lasted(queue_start_time_, kMaxBurstTime)) &&
             is_recent(contention_time_, kMaxBurstTime)) {
    peak_rate_ = 0;
    window_bytes_ = std::max(rate * to_seconds(kInitialWindowTime), kMinWindowBytes);
  }
  queue_.set_window(window_bytes_ ? static_cast<uint64_t>(*window_bytes_) : UINT64_MAX, rate);
}

void Admission::resize_window(bool is_queue_long, bool is_above_target) {
  const double rate = admitted_rate_.get_rate(context_.loop.get_time());
  const bool is_busy = context_.loop.measure_utilization() > kBusyUtilization;
  // On a busy shard, short delays are those of its batching. A narrow window would only make the batches smaller.
  const bool delays_established = is_recent(established_chunk_time_, kMaxBurstTime) && !is_busy && is_above_target;
  const bool has_established_lag = is_recent(established_lag_time_, 2 * kUpdateInterval) && !is_busy;
  // A rate that such a lag has lowered says nothing about the capacity.
  const double decay = has_established_lag ? 0 : 1.0 * kUpdateInterval / kEstimateLifetime;
  peak_rate_ = std::max(mean_rate_, peak_rate_ / (1 + decay));
  const auto cached_bytes = static_cast<double>(context_.pool.get_used_bytes(Reserve::kForward));
  const double target_bytes = static_cast<double>(context_.pool.get_share_bytes(Reserve::kForward)) / kCachePerWindow;
  double bytes = window_bytes_.value_or(0);
  if (has_established_lag && rate > kMinLagRateFraction * peak_rate_) {
    bytes /= kWindowFactor * kWindowFactor;
  } else if (delays_established && rate > kMinRateFraction * peak_rate_) {
    bytes /= kWindowFactor;
  } else if (is_queue_long || cached_bytes > target_bytes) {
    bytes = std::clamp(target_bytes, bytes / kWindowFactor, bytes * kWindowFactor);
  } else if (!queue_.empty()) {
    bytes *= kWindowFactor;
  }
  window_bytes_ = std::max(std::min(bytes, rate * to_seconds(GrantQueue::kChargePeriod)), kMinWindowBytes);
}

void Admission::update_downstream_shortage(double backlog_bytes) {
  const TimePoint now = context_.loop.get_time();
  update_start_time(downstream_start_time_, is_recent(downstream_shortage_time_, kDownstreamLifetime), now);
  if (!downstream_start_time_ || backlog_.is_draining()) {
    limits_excess_ = limits_established_ = false;
    sample_time_.reset();
    return;
  }
  limits_excess_ =
      limits_excess_ || downstream_shortage_time_ > *downstream_start_time_ + kMaxBurstTime || backlog_.is_large();
  if (limits_excess_ && !is_recent(sample_time_, kMaxBurstTime)) {
    limits_established_ = sample_time_ && backlog_bytes > sampled_backlog_bytes_;
    sample_time_ = now;
    sampled_backlog_bytes_ = backlog_bytes;
  }
}

void Admission::update_new_streams() {
  // The demand of younger streams is not fully known, and a limit may start long after the surge that causes it.
  const int64_t old_stream_time_s = context_.loop.get_wall_time_s() - kMaxBurstTime / 1s;
  const StageSummary& stage = selector_.get_bottleneck();
  update_start_time(headroom_start_time_, stage.survivor_utilization < 1, context_.loop.get_time());
  // A failed node's demand is missing from the reports until its streams are rerouted, so brief headroom is none.
  if (has_lasted(headroom_start_time_, kMaxBurstTime)) {
    headroom_end_time_s_ = std::max(headroom_end_time_s_, old_stream_time_s);
  }
  if (!queue_start_time_ && !is_capacity_short() && stage.utilization <= kSaturatedUtilization) {
    established_end_time_s_ = old_stream_time_s;
  } else if (is_recent(recovery_time_, kMaxBurstTime)) {
    // The streams that opened without headroom for this failure yield, so that the others keep their throughput (P3).
    established_end_time_s_ = std::min(established_end_time_s_, headroom_end_time_s_);
  }
}

Duration Admission::compute_delay_threshold() const {
  const double time_s = kLongQueueBytes / (admitted_rate_.get_rate(context_.loop.get_time()) + 1);
  return std::clamp(from_seconds(time_s), kMinQueueDelay, kMaxQueueDelay);
}

Duration Admission::measure_log_queue_delay() {
  const Duration delay = log_.get_standing_delay();
  if (delay > 0s) {
    const Duration base = base_log_delay_.value_or(delay);
    base_log_delay_ = std::min(delay, base + (delay - base) / (kEstimateLifetime / kUpdateInterval));
  }
  // With group commit an entry waits for up to two writes.
  return delay - 2 * base_log_delay_.value_or(delay);
}

}  // namespace eagerpipe
