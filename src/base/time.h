#pragma once

#include <chrono>

namespace eagerpipe {

using Duration = std::chrono::nanoseconds;
/// Monotonic time. Protocol code gets it from its EventLoop, never from a clock.
using TimePoint = std::chrono::steady_clock::time_point;

using namespace std::chrono_literals;

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace eagerpipe
