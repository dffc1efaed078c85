#pragma once

#include <algorithm>
#include <cstdint>

#include "base/load_control.h"

namespace eagerpipe {

/// Estimates the rate at which a stream's tap sends, for stage placement. Ingress measures it, because a stage would
/// see replay as more demand, and a stream that lags as less. It divides bytes by the gaps between chunks, so a
/// periodic stream has a constant estimate however rare its chunks are. A time-decayed average would ripple like an
/// imbalance.
class DemandEstimator {
 public:
  DemandEstimator() = default;
  /// For a stream from another primary. Its tap's backlog from the failover does not count.
  DemandEstimator(double byte_rate, TimePoint now)
      : recent_bytes_(byte_rate * get_averaging_time_s()),
        recent_time_s_(byte_rate > 0 ? get_averaging_time_s() : 0),
        backlog_bytes_(byte_rate * to_seconds(kLoadControl.max_replay_time)),
        chunk_time_(now) {}

  void record_chunk(uint64_t byte_count, TimePoint now) {
    const double gap_s = to_seconds(now - chunk_time_);
    // The time before the first chunk is only a part of a gap.
    if (chunk_bytes_ > 0) {
      const double expected_bytes = recent_time_s_ > 0 ? recent_bytes_ / recent_time_s_ * gap_s : 0;
      const double excess_bytes = std::clamp(chunk_bytes_ - expected_bytes, 0.0, backlog_bytes_);
      const double decay = get_averaging_time_s() / (get_averaging_time_s() + gap_s);
      backlog_bytes_ -= excess_bytes;
      recent_bytes_ = recent_bytes_ * decay + chunk_bytes_ - excess_bytes;
      recent_time_s_ = recent_time_s_ * decay + gap_s;
    }
    chunk_bytes_ = static_cast<double>(byte_count);
    chunk_time_ = now;
  }

  /// Returns bytes per second, or 0 if the rate is unknown.
  double get_rate(TimePoint now) const {
    const double idle_s = to_seconds(now - chunk_time_);
    if (recent_time_s_ == 0) {
      return chunk_bytes_ / std::max(idle_s, to_seconds(kLoadControl.move_cooldown));
    }
    const double rate = recent_bytes_ / std::max(recent_time_s_, to_seconds(kLoadControl.interval));
    const double expected_gap_s = chunk_bytes_ > 0 ? chunk_bytes_ / rate : to_seconds(kLoadControl.move_cooldown);
    const double overdue_s = std::max(0.0, idle_s - 2 * expected_gap_s);
    return rate * get_averaging_time_s() / (get_averaging_time_s() + overdue_s);
  }

 private:
  static double get_averaging_time_s() { return to_seconds(kLoadControl.averaging_time); }

  /// Decayed sums over the chunks before the latest one, and over the gaps after them.
  double recent_bytes_ = 0;
  double recent_time_s_ = 0;
  double backlog_bytes_ = 0;
  /// The size and arrival time of the latest chunk.
  double chunk_bytes_ = 0;
  TimePoint chunk_time_;
};

}  // namespace eagerpipe
