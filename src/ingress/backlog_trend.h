#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace eagerpipe {

/// Tells an overload from a brief shortage by a shard's backlog: the bytes without a result, in its log and at its
/// taps. A queue shows neither, because it stands for as long as a backlog drains.
class BacklogTrend {
 public:
  /// `byte_rate` is what the shard admits. `has_shortage` says that a queue stands or a limit applies. `interval` is
  /// the time since the previous call.
  void update(double backlog_bytes, double byte_rate, bool has_shortage, Duration interval) {
    byte_rate_ = std::max(byte_rate, byte_rate_ * compute_decay(interval, kRateLifetime));
    bytes_ = std::lerp(backlog_bytes, bytes_, compute_decay(interval, kSmoothingTime));
    peak_bytes_ = has_shortage ? std::max(peak_bytes_, bytes_) : bytes_;
  }

  /// The backlog is more than a brief loss of capacity leaves.
  bool is_large() const { return bytes_ > byte_rate_ * to_seconds(kMaxBriefBacklog); }
  /// The backlog is not large, and has shrunk in this shortage, so the capacity exceeds the load.
  bool is_draining() const {
    return !is_large() &&
           peak_bytes_ - bytes_ > std::max(byte_rate_ * to_seconds(kMinDecrease), peak_bytes_ * kMinDecreaseFraction);
  }

 private:
  /// These two are times at the recent peak rate.
  static constexpr Duration kMaxBriefBacklog = 2s;
  static constexpr Duration kMinDecrease = 100ms;
  /// A waiting tap announces its backlog late, so a smaller decrease is no evidence.
  static constexpr double kMinDecreaseFraction = 0.25;
  /// The rate outlasts a brief loss of capacity.
  static constexpr Duration kRateLifetime = 8s;
  /// It spans the arrival of single large chunks.
  static constexpr Duration kSmoothingTime = 300ms;

  static double compute_decay(Duration interval, Duration time_constant) {
    return std::exp(-to_seconds(interval) / to_seconds(time_constant));
  }

  double byte_rate_ = 0;
  double bytes_ = 0;
  double peak_bytes_ = 0;
};

}  // namespace eagerpipe
