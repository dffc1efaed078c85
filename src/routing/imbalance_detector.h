#pragma once

#include <algorithm>
#include <cmath>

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
    recent_move_count_ *= std::exp(-to_seconds(interval) / kMoveMemorySeconds);
    tolerance += std::clamp((recent_move_count_ - kFreeMoveCount) * kBackoffPerMove, 0.0, kMaxBackoff);
    const double hysteresis = std::min(kHysteresisPerSecond * to_seconds(duration_), kMaxHysteresis);
    const double slope = excess - tolerance - hysteresis - sum_ / kLeakTimeSeconds;
    sum_ = std::clamp(sum_ + slope * to_seconds(interval), 0.0, kThresholdSeconds);
    duration_ = excess > tolerance ? duration_ + interval : Duration::zero();
  }

  /// One round of moves has taken work off the shard.
  void record_move() { ++recent_move_count_; }

  /// The shard has taken over a large known load, so an excess at the next update needs no more evidence.
  void presume_overload() {
    sum_ = kThresholdSeconds;
    duration_ = kMinDuration;
  }

  /// The next overload needs new evidence.
  void restart() {
    sum_ = 0;
    duration_ = Duration::zero();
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
  /// A few rounds of moves remove a real excess. More follow noise, whatever its source, so each raises the tolerance.
  static constexpr double kFreeMoveCount = 4;
  static constexpr double kBackoffPerMove = 0.02;
  static constexpr double kMaxBackoff = 0.2;
  static constexpr double kMoveMemorySeconds = 300;

  double sum_ = 0;
  double recent_move_count_ = 0;
  /// For how long the excess has been above the tolerance.
  Duration duration_{};
};

}  // namespace eagerpipe
