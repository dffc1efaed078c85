#include "storage/read_health.h"

#include <utility>

#include <spdlog/spdlog.h>

namespace eagerpipe {
namespace {

/// Damage that is found later than this after the previous damage is a separate fault.
constexpr Duration kRecurrenceInterval = 300s;

}  // namespace

void ReadHealth::record_error(std::error_code error) {
  record_failure("a log read failed: " + error.message());
}

void ReadHealth::record_damage(LogPosition position, LogPosition end_position) {
  if (loop_.get_time() >= recurrence_end_time_) {
    repair_position_ = end_position;
  } else if (position >= repair_position_) {
    record_failure("log data fails its checksum again after a repair");
  }
  recurrence_end_time_ = loop_.get_time() + kRecurrenceInterval;
}

void ReadHealth::sample_progress(std::optional<uint64_t> progress, Duration interval) {
  const bool is_stalled = std::exchange(progress_, progress) == progress && progress.has_value();
  stall_duration_ = is_stalled ? stall_duration_ + interval : 0s;
}

std::string ReadHealth::describe_failure() const {
  if (stall_duration_ >= kReadTimeout) {
    return "a log read does not complete";
  }
  return loop_.get_time() < failure_end_time_ ? failure_ : "";
}

void ReadHealth::record_failure(std::string description) {
  if (loop_.get_time() >= failure_end_time_) {
    spdlog::error("the disk fails: {}", description);
  }
  failure_ = std::move(description);
  failure_end_time_ = loop_.get_time() + kFailureLifetime;
}

}  // namespace eagerpipe
