#pragma once

#include <cmath>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace eagerpipe {

/// Spaces the checkpoints of a shard's streams, so that they cost least while the input that a failure would replay
/// stays within a budget (journal/checkpoints.md).
///
/// A stream of rate r that pays c for a checkpoint after each interval T costs c / T, and has r T / 2 to replay. For a
/// given sum of the replays, the sum of the costs is lowest if each T is proportional to sqrt(c / r).
class ReplayBudget {
 public:
  /// A cluster at this load has the capacity to replay the streams of one node in three within this time.
  static constexpr double kLoad = 0.7;
  static constexpr double kFailedFraction = 1.0 / 3;
  static constexpr double kReplayTimeS = 1;
  /// So the budget is the shard's input of this time.
  static constexpr double kBudgetS = kReplayTimeS * (1 - kLoad) / (kLoad * kFailedFraction);

  /// The time from one checkpoint of a stream to its next.
  struct Interval {
    Duration duration{};
    uint64_t input_bytes = 0;
    uint64_t checkpoint_bytes = 0;
  };

  /// Whether a stream whose current interval is `interval` has used up its part of the budget.
  bool is_checkpoint_due(const Interval& interval) const {
    // The mean includes this interval, so a stream that is alone has the whole budget.
    const auto input_bytes = static_cast<double>(interval.input_bytes);
    const double weighted_ratio = compute_weighted_root_ratio(interval);
    const double mean_ratio = (weighted_ratio_sum_ + weighted_ratio) / (input_sum_ + input_bytes + 1);
    return to_seconds(interval.duration) * mean_ratio * input_bytes > 2 * kBudgetS * weighted_ratio;
  }

  void record_checkpoint(const Interval& interval, TimePoint now) {
    const double decay = std::exp(-to_seconds(now - std::exchange(record_time_, now)) / kAveragingTimeS);
    weighted_ratio_sum_ = weighted_ratio_sum_ * decay + compute_weighted_root_ratio(interval);
    input_sum_ = input_sum_ * decay + static_cast<double>(interval.input_bytes);
  }

 private:
  /// The messages and the log entry of a checkpoint cost about as much as this many bytes of it.
  static constexpr uint64_t kFixedCostBytes = 8U << 10;
  static constexpr double kAveragingTimeS = 10;

  /// sqrt(c / r), times the interval's input.
  static double compute_weighted_root_ratio(const Interval& interval) {
    return std::sqrt(static_cast<double>(interval.checkpoint_bytes + kFixedCostBytes) *
                     static_cast<double>(interval.input_bytes) * to_seconds(interval.duration));
  }

  /// Decayed sums. Their quotient is the mean of sqrt(c / r) over the shard's recent input.
  double weighted_ratio_sum_ = 0;
  double input_sum_ = 0;
  TimePoint record_time_;
};

}  // namespace eagerpipe
