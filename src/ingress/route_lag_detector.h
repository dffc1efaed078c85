#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/load_control.h"

namespace eagerpipe {

/// Detects a stream whose backlog in the ingress log does not shrink. Flow control keeps the queue of a saturated link
/// short, so no standing delay shows that.
class RouteLagDetector {
 public:
  /// Call it about once per `kLoadControl.interval` while the route streams. It returns true at doubling intervals,
  /// because the stream may saturate any route.
  bool update(uint64_t backlog_bytes, double byte_rate, TimePoint now) {
    if (static_cast<double>(backlog_bytes) <= byte_rate * to_seconds(kLoadControl.max_backlog_time)) {
      start_backlog_bytes_ = 0;
      report_count_ = now - start_time_ > kLoadControl.estimate_lifetime ? 0 : report_count_;
      return false;
    }
    // A primary has about this many alternatives, which are tried at equal intervals.
    const uint32_t exponent = std::min<uint32_t>(report_count_ / kLoadControl.min_producers_per_shard, 10);
    if (start_backlog_bytes_ > 0 && now - start_time_ < kLoadControl.ejection_time * (1 << exponent)) {
      return false;
    }
    const uint64_t previous_bytes = std::exchange(start_backlog_bytes_, backlog_bytes);
    const bool is_lagging = previous_bytes > 0 && backlog_bytes >= previous_bytes;
    start_time_ = now;
    report_count_ += is_lagging ? 1 : 0;
    return is_lagging;
  }

  /// The next route is judged by itself.
  void restart() { start_backlog_bytes_ = 0; }

 private:
  /// Of the present observation. The bytes are 0 if there is none.
  TimePoint start_time_;
  uint64_t start_backlog_bytes_ = 0;
  uint32_t report_count_ = 0;
};

}  // namespace eagerpipe
