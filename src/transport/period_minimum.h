#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace eagerpipe::transport {

/// The lowest delay of the current period and the one before it. It is 0 during the first.
class PeriodMinimum {
 public:
  Duration get() const { return std::max<Duration>(std::min(previous_, current_), 0s); }

  void record_sample(Duration delay, TimePoint now) {
    if (!end_time_ || now >= *end_time_) {
      previous_ = std::exchange(current_, delay);
      end_time_ = now + kPeriod;
    }
    current_ = std::min(current_, delay);
  }

 private:
  static constexpr Duration kPeriod = 5s;

  Duration previous_{};
  Duration current_{};
  std::optional<TimePoint> end_time_;
};

}  // namespace eagerpipe::transport
