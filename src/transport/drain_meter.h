#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "base/load_control.h"

namespace eagerpipe::transport {

/// Estimates the bytes that a link sends in `kLoadControl.max_backlog_time`. Only a lasting backlog shows that, so the
/// estimate doubles with each such period that has none.
class DrainMeter {
 public:
  size_t get_bytes() const { return bytes_; }

  /// `has_backlog` says that more data waits after this frame.
  void record_frame(size_t body_bytes, bool has_backlog, TimePoint now) {
    period_bytes_ += body_bytes;
    is_period_backlogged_ &= has_backlog;
    if (now - period_start_time_ < kLoadControl.max_backlog_time) {
      return;
    }
    const double period_count = to_seconds(now - period_start_time_) / to_seconds(kLoadControl.max_backlog_time);
    const double bytes = is_period_backlogged_ ? static_cast<double>(period_bytes_) / period_count
                                               : static_cast<double>(bytes_) * std::exp2(period_count);
    bytes_ = static_cast<size_t>(std::clamp<double>(bytes, kMinBytes, kMaxBytes));
    period_start_time_ = now;
    period_bytes_ = 0;
    is_period_backlogged_ = has_backlog;
  }

 private:
  static constexpr size_t kMinBytes = 64U << 10;
  static constexpr size_t kMaxBytes = 1U << 30;

  size_t bytes_ = kMaxBytes;
  TimePoint period_start_time_;
  size_t period_bytes_ = 0;
  bool is_period_backlogged_ = false;
};

}  // namespace eagerpipe::transport
