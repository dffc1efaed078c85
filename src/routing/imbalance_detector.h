#pragma once

#include <algorithm>

#include "base/time.h"

namespace eagerpipe {

/// Decides when a shard's load has been above the mean for long enough to move work off it. It integrates the excess
/// beyond a tolerance (a CUSUM test), so a large excess is detected sooner than a small one, and noise averages out.
/// See journal/node-selection.md.
class ImbalanceDetector {
 public:
  static constexpr double kTolerance = 0.03;
  /// While a shard, such as one that has just joined, is below this factor of the mean, the others get no tolerance.
  static constexpr double kUnderloadFactor = 0.85;

  /// `excess` and `tolerance` are fractions of the mean load.
  void update(double excess, double tolerance, Duration interval) {
    const double hysteresis = std::min(kHysteresisPerSecond * to_seconds(duration_), kMaxHysteresis);
    const double slope = excess - tolerance - hysteresis - sum_ / kLeakTimeSeconds;
    sum_ = std::clamp(sum_ + slope * to_seconds(interval), 0.0, kThresholdSeconds);
    duration_ = excess > tolerance ? duration_ + interval : Duration::zero();
  }

  bool is_overloaded() const { return sum_ >= kThresholdSeconds && duration_ >= kMinDuration; }

 private:
  /// 3% beyond the tolerance take 2.5 s, and 13% take kMinDuration.
  static constexpr double kThresholdSeconds = 0.06;
  /// With these, a marginal excess is detected within several seconds or never, so moves end at a steady load.
  static constexpr double kLeakTimeSeconds = 8;
  static constexpr double kHysteresisPerSecond = 0.001;
  static constexpr double kMaxHysteresis = 0.015;
  /// A shorter burst ends before a move could help.
  static constexpr Duration kMinDuration = 500ms;

  double sum_ = 0;
  /// For how long the excess has been above the tolerance.
  Duration duration_{};
};

}  // namespace eagerpipe
