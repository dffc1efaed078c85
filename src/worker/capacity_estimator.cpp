#include "worker/capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace eagerpipe {

void CapacityEstimator::end_interval(TimePoint now, const Sample& sample, LoadReport& report) {
  run_queue_.record_served_bytes(sample.input_bytes);
  run_queue_.record_busy_time(sample.backlogged_time);
  const QueueSignal signal = run_queue_.end_interval(now);
  update_compute_capacity(now, signal);
  update_port_capacity(now, sample);
  // Turns are fair, so a light stream has a short sojourn time even in an overload. Little's law gives the mean.
  const double standing_delay_s = static_cast<double>(sample.standing_bytes) * to_seconds(sample.backlogged_time) /
                                  (sample.input_bytes > 0 ? static_cast<double>(sample.input_bytes)
                                                          : signal.capacity * to_seconds(kLoadControl.interval) + 1);
  report.run_queue = {.standing_delay_s = static_cast<float>(standing_delay_s),
                      .served_rate = signal.served_rate,
                      .capacity = compute_capacity_};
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
    compute_capacity_ = signal.capacity;
    compute_expiry_time_ = now + kLoadControl.estimate_lifetime;
    min_filler_speed_ = filler_speed_;
  } else if (now >= compute_expiry_time_ || filler_speed_ * (1 - kLoadControl.capacity_margin) > min_filler_speed_) {
    compute_capacity_ = 0;
  }
}

void CapacityEstimator::update_port_capacity(TimePoint now, const Sample& sample) {
  ports_.record_served_bytes(sample.input_bytes + sample.filler_bytes);
  const float received_rate = ports_.end_interval(now).served_rate;
  const Duration elapsed = std::max(now - std::exchange(interval_start_, now), kLoadControl.interval);
  std::shift_right(interval_rates_.begin(), interval_rates_.end(), 1);
  interval_rates_.front() =
      static_cast<float>(static_cast<double>(sample.input_bytes + sample.filler_bytes) / to_seconds(elapsed));
  if (sample.are_ports_congested) {
    congested_time_ += kLoadControl.interval;
    if (congested_time_ > kLoadControl.interval) {
      // The ports were idle for a part of a short congestion, so only a long one may lower the estimate.
      const float min_capacity = congested_time_ < kLoadControl.move_delay ? port_capacity_ : 0;
      port_capacity_ = std::max({std::ranges::max(interval_rates_), min_capacity, 1.0F});
      port_expiry_time_ = now + kLoadControl.estimate_lifetime;
    }
    return;
  }
  congested_time_ = {};
  const TimePoint measurement_time = port_expiry_time_ - kLoadControl.estimate_lifetime;
  if (received_rate * (1 - kLoadControl.capacity_margin) > port_capacity_ &&
      now - measurement_time > kLoadControl.move_cooldown) {
    port_capacity_ = 0;
  } else if (now >= port_expiry_time_) {
    // Filler would delay the shard's streams, so the limit rises gradually until it congests again or is irrelevant.
    port_capacity_ *= static_cast<float>(1 + kLoadControl.share_tolerance * to_seconds(kLoadControl.interval) /
                                                 to_seconds(kLoadControl.move_delay));
    port_capacity_ = now < port_expiry_time_ + kLoadControl.estimate_lifetime ? port_capacity_ : 0;
  }
}

}  // namespace eagerpipe
