#include "worker/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

namespace eagerpipe {
namespace {

/// An interval is slow if its input has taken this multiple of the expected time, plus kMinPauseTime.
constexpr double kMaxSlowdown = 1.5;
constexpr Duration kMinPauseTime = 5ms;
/// An interval that ends this late has contained a pause. The producers' averages show it as a network delay for
/// kPauseDecayTime.
constexpr Duration kMaxTimerDelay = 20ms;
constexpr Duration kPauseDecayTime = 700ms;

/// Returns whether the links of at least `min_node_count` nodes satisfy `predicate`, and are half of the shard's links
/// or carry half of its `received_rate`.
bool is_majority(const CapacityEstimator::Sample& sample, double received_rate, size_t min_node_count, auto predicate) {
  std::set<NodeId> nodes;
  size_t link_count = 0;
  double rate = 0;
  for (const OverloadNotice& notice : sample.notices) {
    if (predicate(notice)) {
      nodes.insert(notice.node);
      ++link_count;
      rate += notice.link_rate;
    }
  }
  return nodes.size() >= min_node_count && (2 * link_count >= sample.producer_count || 2 * rate >= received_rate);
}

/// Returns whether most links have twice the usual network delay plus `margin`.
bool are_ports_congested(const CapacityEstimator::Sample& sample, double received_rate, Duration margin) {
  // The delay of one node's links may be due to the pair. With two producers, that is half of the shard's input.
  return is_majority(sample, received_rate, sample.producer_count > 2 ? 2 : 1, [&](const OverloadNotice& notice) {
    return notice.network_delay_s > 2 * notice.usual_network_delay_s + to_seconds(margin);
  });
}

/// In a busy stage, a shard with a heavy stream or a replay has twice the usual delay too.
bool is_limit_too_high(const OverloadNotice& notice) {
  return notice.network_delay_s >
         2 * kLoadControl.outlier_ratio * notice.usual_network_delay_s + to_seconds(kLoadControl.min_network_delay);
}

/// The other shards have a queue, and this one has no longer one.
bool is_limit_too_low(const OverloadNotice& notice) {
  return from_seconds(notice.usual_network_delay_s) > kLoadControl.target_delay &&
         notice.network_delay_s < notice.usual_network_delay_s * (1 + kLoadControl.capacity_margin);
}

/// Returns the second highest of the nodes' network delays.
double compute_shared_delay_s(std::span<const OverloadNotice> notices) {
  std::map<NodeId, float> node_delays_s;
  for (const OverloadNotice& notice : notices) {
    node_delays_s[notice.node] = std::max(node_delays_s[notice.node], notice.network_delay_s);
  }
  float highest_s = 0;
  float second_s = 0;
  for (const auto& [node, delay_s] : node_delays_s) {
    second_s = std::max(second_s, std::min(highest_s, delay_s));
    highest_s = std::max(highest_s, delay_s);
  }
  return second_s;
}

}  // namespace

void CapacityEstimator::end_interval(TimePoint now, Sample sample, LoadReport& report) {
  if (interval_start_ != TimePoint() && now - interval_start_ > kLoadControl.interval + kMaxTimerDelay) {
    pause_end_time_ = now + kPauseDecayTime;
  }
  if (now < pause_end_time_) {
    sample.notices = {};
  }
  const double capacity = run_queue_.get_signal().capacity;
  const Duration expected_time = from_seconds(capacity > 0 ? static_cast<double>(sample.input_bytes) / capacity : 0);
  const bool is_slow = capacity > 0 && sample.backlogged_time > kMaxSlowdown * expected_time + kMinPauseTime;
  // One slow interval is a pause of the process, which says nothing about the rate at which its queue will drain.
  const bool was_paused = !std::exchange(was_interval_slow_, is_slow) && is_slow;
  const Duration backlogged_time = was_paused ? expected_time : sample.backlogged_time;
  run_queue_.record_served_bytes(sample.input_bytes);
  run_queue_.record_busy_time(backlogged_time);
  const QueueSignal signal = run_queue_.end_interval(now);
  update_compute_capacity(now, signal);
  update_port_capacity(now, sample);
  // Turns are fair, so a light stream has a short sojourn time even in an overload. Little's law gives the mean.
  const double standing_delay_s = static_cast<double>(sample.standing_bytes) * to_seconds(backlogged_time) /
                                  (sample.input_bytes > 0 ? static_cast<double>(sample.input_bytes)
                                                          : signal.capacity * to_seconds(kLoadControl.interval) + 1);
  // The rate of one interval with a few small chunks can predict minutes. No byte has waited longer than the queue has
  // existed, so a remedy needs a delay that has really occurred.
  const double max_delay_s = to_seconds(sample.saturation_time);
  report.run_queue = {.standing_delay_s = static_cast<float>(std::min(standing_delay_s, max_delay_s)),
                      .served_rate = signal.served_rate,
                      .capacity = compute_capacity_};
  input_delay_s_ =
      std::max(compute_shared_delay_s(sample.notices),
               input_delay_s_ * (1 - to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.averaging_time)));
  report.input_delay_s = static_cast<float>(input_delay_s_);
  report.port_capacity = port_capacity_;
  report.filler_speed = static_cast<float>(filler_speed_);
}

void CapacityEstimator::record_filler(Duration nominal, Duration measured) {
  const double speed = to_seconds(nominal) / to_seconds(std::max(nominal, measured));
  filler_speed_ +=
      (speed - filler_speed_) * to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.averaging_time);
  min_filler_speed_ = std::min(min_filler_speed_, filler_speed_);
}

void CapacityEstimator::update_compute_capacity(TimePoint now, const QueueSignal& signal) {
  if (signal.get_utilization() >= kLoadControl.min_utilization) {
    // Preemption and the mix of chunks make the capacity ripple, and streams must not follow that.
    const bool has_changed = compute_capacity_ == 0 || signal.get_utilization() > kLoadControl.saturated_utilization ||
                             std::abs(std::log(signal.capacity / compute_capacity_)) > 2 * kLoadControl.capacity_margin;
    const double gain = has_changed ? 1 : to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.smoothing_time);
    compute_capacity_ += static_cast<float>((signal.capacity - compute_capacity_) * gain);
    compute_expiry_time_ = now + kLoadControl.estimate_lifetime;
    min_filler_speed_ = filler_speed_;
  } else if (now >= compute_expiry_time_ || filler_speed_ * (1 - kLoadControl.capacity_margin) > min_filler_speed_) {
    compute_capacity_ = 0;
  }
}

void CapacityEstimator::update_port_capacity(TimePoint now, const Sample& sample) {
  ports_.record_served_bytes(sample.port_bytes);
  const float received_rate = ports_.end_interval(now).served_rate;
  const Duration elapsed = std::max(now - std::exchange(interval_start_, now), kLoadControl.interval);
  peak_rate_ = std::max<double>(peak_rate_ * (1 - to_seconds(elapsed) / to_seconds(kLoadControl.estimate_lifetime)),
                                received_rate);
  const double step =
      kLoadControl.share_tolerance * to_seconds(kLoadControl.interval) / to_seconds(kLoadControl.move_delay);
  // All producers send a new shard their filler in bursts, so a short queue without streams shows no limit.
  const bool is_unused = sample.input_bytes == 0 && port_capacity_ == 0;
  if (are_ports_congested(sample, received_rate, is_unused ? kLoadControl.interval : kLoadControl.min_network_delay)) {
    congested_time_ += elapsed;
    congested_bytes_ += sample.port_bytes;
    congestion_evidence_ = std::min(congestion_evidence_ + kLoadControl.interval, kLoadControl.move_delay);
    const double rate = static_cast<double>(std::max<uint64_t>(congested_bytes_, 1)) / to_seconds(congested_time_);
    congested_rate_ =
        congested_time_ > 3 * kLoadControl.interval
            ? std::max(congested_rate_ * (1 - to_seconds(elapsed) / to_seconds(2 * kLoadControl.smoothing_time)), rate)
            : rate;
    // The ports were idle for a part of a short congestion, so only a long one or a long queue disproves the earlier
    // rates.
    const bool is_saturated = congested_time_ >= kLoadControl.move_delay ||
                              (congested_time_ > kLoadControl.interval && 2 * congested_rate_ < peak_rate_ &&
                               are_ports_congested(sample, received_rate, kLoadControl.interval));
    peak_rate_ = is_saturated ? congested_rate_ : peak_rate_;
    if (is_saturated || congestion_evidence_ == kLoadControl.move_delay) {
      // A peak overstates a shard's part of the ports, so the limit falls while the delay is far above the usual one.
      const double factor = is_majority(sample, received_rate, 1, is_limit_too_high) ? 1 - 2 * step : 1;
      const double limit = port_capacity_ > 0 ? port_capacity_ * factor : peak_rate_;
      port_capacity_ =
          static_cast<float>(std::min(peak_rate_, std::max(limit, received_rate * (1 - kLoadControl.capacity_margin))));
      port_expiry_time_ = now + kLoadControl.estimate_lifetime;
    }
    return;
  }
  // A burst congests healthy ports too, but in far fewer than a fifth of the intervals.
  congestion_evidence_ -= std::min(congestion_evidence_, kLoadControl.interval / 4);
  congested_time_ = {};
  congested_bytes_ = 0;
  // The producers probe at different times, so without streams one long delay is enough to confirm a limit.
  if (sample.input_bytes == 0 && std::ranges::any_of(sample.notices, [](const OverloadNotice& notice) {
        return is_limit_too_high(notice) && from_seconds(notice.network_delay_s) > kLoadControl.interval / 2;
      })) {
    port_expiry_time_ = now + kLoadControl.estimate_lifetime;
  }
  const TimePoint measurement_time = port_expiry_time_ - kLoadControl.estimate_lifetime;
  if (received_rate * (1 - kLoadControl.capacity_margin) > port_capacity_ &&
      now - measurement_time > kLoadControl.move_cooldown) {
    port_capacity_ = 0;
  } else if (now >= port_expiry_time_ || is_majority(sample, received_rate, 1, is_limit_too_low)) {
    // Filler would delay the shard's streams, so the limit rises gradually until it congests again or is irrelevant.
    port_capacity_ *= static_cast<float>(1 + step);
    port_capacity_ = now < port_expiry_time_ + kLoadControl.estimate_lifetime ? port_capacity_ : 0;
  }
}

}  // namespace eagerpipe
