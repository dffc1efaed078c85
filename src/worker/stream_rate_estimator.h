#pragma once

#include <algorithm>
#include <cstdint>

#include "base/load_control.h"

namespace eagerpipe {

/// Estimates the rate at which a stream's tap sends, from the chunks that reach a stage. It divides bytes by the gaps
/// between chunks, so a periodic stream has a constant estimate however rare its chunks are. A time-decayed average
/// would ripple, and the ripple would look like imbalance.
class StreamRateEstimator {
 public:
  StreamRateEstimator() = default;
  /// `byte_rate` is 0 for a new stream. The first `backlog_bytes` above that rate are replay, and do not count.
  StreamRateEstimator(double byte_rate, uint64_t backlog_bytes, TimePoint now)
      : recent_bytes_(byte_rate * get_averaging_time_s()),
        recent_time_s_(byte_rate > 0 ? get_averaging_time_s() : 0),
        backlog_bytes_(byte_rate > 0 ? static_cast<double>(backlog_bytes) : 0),
        chunk_time_(now) {}

  void record_chunk(uint64_t byte_count, TimePoint now) {
    const double gap_s = to_seconds(now - chunk_time_);
    // The time before the route's first chunk is only a part of a gap.
    if (chunk_bytes_ > 0) {
      const double expected_bytes = recent_time_s_ > 0 ? recent_bytes_ / recent_time_s_ * gap_s : 0;
      const double replay_bytes = std::clamp(chunk_bytes_ - expected_bytes, 0.0, backlog_bytes_);
      const double decay = get_averaging_time_s() / (get_averaging_time_s() + gap_s);
      backlog_bytes_ -= replay_bytes;
      recent_bytes_ = recent_bytes_ * decay + chunk_bytes_ - replay_bytes;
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
