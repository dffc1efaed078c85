#pragma once

#include <utility>

#include "replication/acknowledgment_meter.h"
#include "storage/segment_log.h"

namespace eagerpipe::replication {

/// Measures how long the log's synced writes take. That includes the time for which their completions wait for the
/// shard's thread.
class WriteDelayMeter {
 public:
  /// Call it once per `interval`. It counts calls rather than time, so that a pause of the process is no stall.
  void sample(const SegmentLog& segments, Duration interval) {
    const SegmentLog::WriteTotals previous = std::exchange(totals_, segments.get_write_totals());
    std::optional<Duration> delay;
    if (totals_.write_count > previous.write_count) {
      const auto write_count = static_cast<int64_t>(totals_.write_count - previous.write_count);
      last_duration_ = (totals_.duration - previous.duration) / write_count;
      delay = std::min(last_duration_, stall_duration_ + 2 * interval);
      stall_duration_ = {};
    } else if (was_writing_) {
      stall_duration_ += interval;
      delay = std::max(stall_duration_, delay_.get().value_or(0s));
    }
    was_writing_ = segments.get_durable_position() < segments.get_end_position();
    delay_.update(delay, interval);
  }

  /// Zero while the log is idle.
  Duration get_delay() const { return delay_.get().value_or(0s); }
  Duration get_last_duration() const { return last_duration_; }

 private:
  SegmentLog::WriteTotals totals_;
  RecentDelay delay_;
  Duration last_duration_{};
  Duration stall_duration_{};
  bool was_writing_ = false;
};

}  // namespace eagerpipe::replication
