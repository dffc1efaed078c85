#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace eagerpipe::replication {

/// Judges whether a peer that sends a heartbeat at each tick is silent. On a congested path or a starved machine its
/// input comes in bursts, and a new primary would only add load. So a peer counts as heard for twice the longest gap
/// from which it has recently returned.
class SilenceDetector {
 public:
  /// Call it once per tick. `input_time` is when anything last arrived.
  bool update(TimePoint input_time, Duration tick_interval) {
    const bool has_input = std::exchange(input_time_, input_time) != input_time;
    // Ticks are counted instead of time, so that this shard's own pause is no silence of the peer.
    const Duration gap = std::exchange(silence_, has_input ? Duration::zero() : silence_ + tick_interval);
    tolerance_ -= tolerance_ / (kDecayTime / tick_interval);
    tolerance_ = std::clamp(has_input ? 2 * gap : Duration::zero(), tolerance_, kMaxTolerance);
    return silence_ <= tolerance_;
  }

 private:
  /// The controller replaces a failed node after about this time anyway.
  static constexpr Duration kMaxTolerance = 2s;
  static constexpr Duration kDecayTime = 10s;

  TimePoint input_time_;
  Duration silence_{};
  Duration tolerance_{};
};

}  // namespace eagerpipe::replication
