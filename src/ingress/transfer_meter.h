#pragma once

#include <algorithm>
#include <cstdint>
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
    backlog_bytes_ = backlog_bytes;
    period_.peak_backlog_bytes = std::max(period_.peak_backlog_bytes, backlog_bytes_);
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
    } else if (duration < kPeriod) {
      return lag_;
    } else {
      byte_rate_ = static_cast<double>(period_.byte_count) / to_seconds(duration);
      lag_ = period_.peak_backlog_bytes - backlog_bytes_ > period_.byte_count / kMinGainDivisor ? PartitionLag::kCatchUp
             : 2 * period_.log_wait_duration > duration ? PartitionLag::kReplication
                                                        : PartitionLag::kInput;
    }
    period_ = {.start_time = time, .peak_backlog_bytes = backlog_bytes_};
    return lag_;
  }

  /// Of the period that has given the verdict.
  double get_byte_rate() const { return byte_rate_; }

 private:
  static constexpr Duration kPeriod = 500ms;
  /// A stream is catching up if its backlog falls by this part of the bytes that it sends.
  static constexpr uint64_t kMinGainDivisor = 6;

  struct Period {
    TimePoint start_time;
    /// The chunks that were in transit during a pause announce an outdated backlog.
    uint64_t peak_backlog_bytes = 0;
    uint64_t byte_count = 0;
    Duration log_wait_duration{};
  };

  /// The start of the chunk in progress, or else the end of the previous one.
  TimePoint time_;
  /// It grows while chunks are in transfer for more than `saturated_utilization` of the time.
  double saturated_s_ = 0;
  /// The backlog behind the latest chunk.
  uint64_t backlog_bytes_ = 0;
  Period period_;
  double byte_rate_ = 0;
  PartitionLag lag_ = PartitionLag::kNone;
};

}  // namespace eagerpipe
