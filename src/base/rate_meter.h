#pragma once

#include <cmath>

#include "base/time.h"

namespace eagerpipe {

/// An exponentially weighted rate per second.
template <int kTimeConstantMs>
class RateMeter {
 public:
  void add(double amount, TimePoint time) {
    rate_ = get_rate(time) + amount / kTimeConstantS;
    time_ = time;
  }

  void set_rate(double rate, TimePoint time) {
    rate_ = rate;
    time_ = time;
  }

  double get_rate(TimePoint time) const {
    return time == time_ ? rate_ : rate_ * std::exp(to_seconds(time_ - time) / kTimeConstantS);
  }

 private:
  static constexpr double kTimeConstantS = kTimeConstantMs / 1000.0;

  double rate_ = 0;
  TimePoint time_;
};

}  // namespace eagerpipe
