#pragma once

#include <optional>
#include <string>
#include <system_error>

#include "runtime/event_loop.h"
#include "storage/segment_format.h"

namespace eagerpipe {

/// Decides from a log's reads whether its disk fails. A copy on such a disk looks complete after each backfill, so only
/// this keeps it from counting as one.
class ReadHealth {
 public:
  /// A failure is reported for this long. The scrubber reads new bytes sooner, so it renews one that persists.
  static constexpr Duration kFailureLifetime = 30s;
  static constexpr Duration kReadTimeout = 3s;

  explicit ReadHealth(EventLoop& loop) : loop_(loop) {}

  void record_error(std::error_code error);
  /// The bytes at `position` fail their checksum. What repairs them is written from `end_position` on.
  void record_damage(LogPosition position, LogPosition end_position);
  /// Call it once per `interval`. It counts calls rather than time, so that a pause of the process is no stall.
  /// `progress` changes whenever a read completes, and is null while none is outstanding.
  void sample_progress(std::optional<uint64_t> progress, Duration interval);
  /// Empty if reads work.
  std::string describe_failure() const;

 private:
  void record_failure(std::string description);

  EventLoop& loop_;
  std::string failure_;
  TimePoint failure_end_time_;
  /// Until `recurrence_end_time_`, damage from this position on is recurring.
  LogPosition repair_position_ = 0;
  TimePoint recurrence_end_time_;
  std::optional<uint64_t> progress_;
  Duration stall_duration_{};
};

}  // namespace eagerpipe
