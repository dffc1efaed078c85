#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/load_control.h"
#include "replication/partition_lag.h"

namespace eagerpipe {

/// Detects that a tap has a backlog of one stream. The tap sends a chunk at once when it is due, so chunks that arrive
/// without a pause have waited there. No queue of the cluster shows that delay, because flow control keeps them short.
class TransferMeter {
 public:
  /// `time` precedes any wait of the chunk's header for the log. The tap has `backlog_bytes` ready behind the chunk.
  void begin_chunk(TimePoint time, uint64_t byte_count, uint64_t backlog_bytes) {
    constexpr double kPauseWeight = kLoadControl.saturated_utilization / (1 - kLoadControl.saturated_utilization);
    saturated_s_ = std::max(saturated_s_ - kPauseWeight * to_seconds(time - std::exchange(time_, time)), 0.0);
    measure_source(time, byte_count, backlog_bytes);
    period_.byte_count += byte_count;
  }

  void record_log_wait(Duration duration) { period_.log_wait_duration += duration; }

  /// Returns the verdict of the latest whole period. The first begins after a period's length of saturation, so one
  /// pause is over by then.
  PartitionLag end_chunk(TimePoint time) {
    const bool was_saturated = saturated_s_ >= to_seconds(kPeriod);
    saturated_s_ = std::min(saturated_s_ + to_seconds(time - std::exchange(time_, time)), 2 * to_seconds(kPeriod));
    const Duration duration = time - period_.start_time;
    if (!was_saturated) {
      lag_ = PartitionLag::kNone;
      byte_rate_ = 0;
    } else if (duration < kPeriod) {
      return lag_;
    } else {
      // One slow period does not end a catch-up.
      const double previous_rate =
          std::exchange(byte_rate_, static_cast<double>(period_.byte_count) / to_seconds(duration));
      lag_ = std::max(byte_rate_, previous_rate) * source_s_ > kMinCatchUpRatio * source_bytes_ ? PartitionLag::kCatchUp
             : 2 * period_.log_wait_duration > duration ? PartitionLag::kReplication
                                                        : PartitionLag::kInput;
    }
    period_ = {.start_time = time};
    return lag_;
  }

  /// Of the period that has given the verdict.
  double get_byte_rate() const { return byte_rate_; }

 private:
  static constexpr Duration kPeriod = 500ms;
  /// A stream is catching up if it arrives at this multiple of its source's rate.
  static constexpr double kMinCatchUpRatio = 1.2;
  /// An announcement is outdated by the time that it has spent in transit, so the source's rate needs many periods.
  static constexpr Duration kSourceAveragingTime = 4s;

  struct Period {
    TimePoint start_time;
    uint64_t byte_count = 0;
    Duration log_wait_duration{};
  };

  void measure_source(TimePoint time, uint64_t byte_count, uint64_t backlog_bytes) {
    if (source_time_) {
      const double elapsed_s = to_seconds(time - *source_time_);
      const double decay = 1 / (1 + elapsed_s / to_seconds(kSourceAveragingTime));
      source_bytes_ = source_bytes_ * decay + static_cast<double>(byte_count) + static_cast<double>(backlog_bytes) -
                      static_cast<double>(backlog_bytes_);
      source_s_ = source_s_ * decay + elapsed_s;
    }
    source_time_ = time;
    backlog_bytes_ = backlog_bytes;
  }

  /// The start of the chunk in progress, or else the end of the previous one.
  TimePoint time_;
  /// It grows while chunks are in transfer for more than `saturated_utilization` of the time.
  double saturated_s_ = 0;
  /// The backlog behind the latest chunk.
  uint64_t backlog_bytes_ = 0;
  /// Decaying sums of the bytes that the source has produced, and of the time, until the latest chunk's start.
  double source_bytes_ = 0;
  double source_s_ = 0;
  std::optional<TimePoint> source_time_;
  Period period_;
  double byte_rate_ = 0;
  PartitionLag lag_ = PartitionLag::kNone;
};

}  // namespace eagerpipe
