#pragma once

#include <optional>
#include <utility>

#include "base/time.h"

namespace eagerpipe {

/// A tap is catching up from a stall that a failure has caused until it has no backlog. Its chunks are excess traffic
/// meanwhile, so that the streams which the failure has spared keep their throughput (P3).
class CatchUpDetector {
 public:
  void record_stall(TimePoint now) { stall_time_ = now; }
  /// One item of the tap has waited for the log.
  void record_log_wait(Duration duration) { wait_duration_ += duration; }

  /// Returns whether the tap is catching up. A stream that `is_recovering` may still get a backlog.
  bool classify_chunk(bool has_backlog, bool is_recovering, TimePoint now) {
    if (std::exchange(wait_duration_, 0s) >= kMinStallTime) {
      record_stall(now);
    }
    if (!has_backlog && !is_recovering && stall_time_ < now - kMaxTransitTime) {
      stall_time_.reset();
    }
    return stall_time_ && has_backlog;
  }

 private:
  /// A chunk that has waited this long for the log has met a failed holder, even if the map never shows that.
  static constexpr Duration kMinStallTime = 1s;
  /// The chunks that a tap sent before it had a backlog arrive within this time after a stall, and announce none.
  static constexpr Duration kMaxTransitTime = 1s;

  std::optional<TimePoint> stall_time_;
  /// Since the latest chunk began.
  Duration wait_duration_{};
};

}  // namespace eagerpipe
