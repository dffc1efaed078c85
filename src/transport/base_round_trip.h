#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/load_control.h"

namespace eagerpipe::transport {

/// A link's round trip without queues. Any sample can lower it, but only one of a link without frames in flight can
/// raise it, because a window that took its own queue for distance would grow without bound.
class BaseRoundTrip {
 public:
  std::optional<Duration> get() const { return base_; }
  /// The lowest round trip has been constant and far above the base, as after a change of the network's route. The link
  /// must send no data frame until a ping without frames in flight has been answered.
  bool is_drain_due() const { return constant_period_count_ >= required_period_count_; }

  void record_sample(Duration round_trip, TimePoint now) {
    base_ = std::min(base_.value_or(round_trip), round_trip);
    period_minimum_ = std::min(period_minimum_, round_trip);
    if (now >= period_end_time_) {
      period_end_time_ = now + kPeriod;
      const Duration minimum = std::exchange(period_minimum_, Duration::max());
      // A queue that other links keep at a shared port varies more.
      const Duration change = std::chrono::abs(minimum - std::exchange(previous_minimum_, minimum));
      const bool is_constant = minimum - *base_ > std::max(kMinRise, kRisePerChange * change);
      required_period_count_ = minimum - *base_ > kMinRise ? required_period_count_ : kMinPeriodCount;
      constant_period_count_ = is_constant ? constant_period_count_ + 1 : 0;
    }
  }

  /// The link has had no traffic for a while. One late answer raises the base only a little.
  void record_idle_sample(Duration round_trip) {
    const Duration base = base_.value_or(round_trip);
    base_ = std::min(round_trip, base + std::min(round_trip - base, base) / 4);
  }

  void record_drained_sample(Duration round_trip) {
    // If the drain has shortened the delay, that was a queue, and other links may keep the rest of it.
    const bool is_distance = round_trip - *base_ > (previous_minimum_ - *base_) * 3 / 4;
    base_ = std::min(round_trip, is_distance ? previous_minimum_ : *base_);
    constant_period_count_ = 0;
    required_period_count_ = std::min(2 * required_period_count_, kMaxPeriodCount);
  }

 private:
  static constexpr Duration kPeriod = 1s;
  /// A drain pauses the link for two round trips, so a lasting queue causes ever fewer.
  static constexpr int kMinPeriodCount = 3;
  static constexpr int kMaxPeriodCount = 24;
  static constexpr Duration kMinRise = kLoadControl.full_port_delay;
  static constexpr int kRisePerChange = 20;

  std::optional<Duration> base_;
  Duration period_minimum_ = Duration::max();
  Duration previous_minimum_{};
  TimePoint period_end_time_;
  int constant_period_count_ = 0;
  int required_period_count_ = kMinPeriodCount;
};

}  // namespace eagerpipe::transport
