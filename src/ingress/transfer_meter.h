#pragma once

#include <algorithm>
#include <utility>

#include "base/load_control.h"
#include "replication/partition_lag.h"

namespace eagerpipe {

/// Detects that a tap has a backlog of one stream. The tap sends a chunk at once when it is due, so chunks that arrive
/// without a pause have waited there. No queue of the cluster shows that delay, because flow control keeps them short.
class TransferMeter {
 public:
  /// `time` precedes any wait of the chunk's header for the log.
  void begin_chunk(TimePoint time) {
    constexpr double kPauseWeight = kLoadControl.saturated_utilization / (1 - kLoadControl.saturated_utilization);
    saturated_s_ = std::max(saturated_s_ - kPauseWeight * to_seconds(time - std::exchange(time_, time)), 0.0);
  }

  void record_log_wait(Duration duration) { log_wait_duration_ += duration; }

  PartitionLag end_chunk(TimePoint time) {
    const double max_saturated_s = to_seconds(kLoadControl.ejection_time);
    const Duration duration = time - std::exchange(time_, time);
    const bool is_log_slower = 2 * std::exchange(log_wait_duration_, 0s) > duration;
    saturated_s_ = std::min(saturated_s_ + to_seconds(duration), max_saturated_s);
    if (saturated_s_ < max_saturated_s) {
      return PartitionLag::kNone;
    }
    return is_log_slower ? PartitionLag::kReplication : PartitionLag::kInput;
  }

 private:
  /// The start of the chunk in progress, or else the end of the previous one.
  TimePoint time_;
  /// It grows while chunks are in transfer for more than `saturated_utilization` of the time.
  double saturated_s_ = 0;
  Duration log_wait_duration_{};
};

}  // namespace eagerpipe
