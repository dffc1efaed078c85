#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"

namespace eagerpipe::bench {

/// Converts between this machine's monotonic clock and seconds from the start of the load.
struct RunClock {
  TimePoint origin;

  double to_time_s(TimePoint time) const { return to_seconds(time - origin); }
  double read_time_s() const { return to_time_s(std::chrono::steady_clock::now()); }
  /// Never earlier than `time_s`, which may be infinite.
  TimePoint to_time_point(double time_s) const { return origin + from_seconds(std::min(time_s, 1e8)) + 100ns; }
};

}  // namespace eagerpipe::bench
