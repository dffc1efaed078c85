#include "tap/sender_clock.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// Above the 1 s for which capture programs hold packets.
constexpr Duration kDelayTolerance = 1500ms;
/// The sender's clock may be slower by one part in this many.
constexpr int kMaxDriftRatio = 10'000;
/// The segments of a queue end inside records. A sender whose reads do not has none, and needs less evidence.
constexpr Duration kMinUnqueuedDuration = 2 * kDelayTolerance;
constexpr Duration kMinConstantDelayDuration = 20 * kDelayTolerance;

}  // namespace

void SenderClock::record_read(TimePoint read_time, Duration packet_time, bool ends_inside_record) {
  const TimePoint epoch = read_time - std::max(packet_time, Duration::zero());
  if (!epoch_ || epoch + kDelayTolerance < *epoch_) {
    epoch_ = epoch;
    delay_change_time_ = read_time;
  } else if (epoch > *epoch_ + kDelayTolerance) {
    delay_change_time_ = read_time;
  } else if (epoch > *epoch_) {
    epoch_ = std::min(epoch, *epoch_ + (read_time - read_time_) / kMaxDriftRatio);
  }
  if (ends_inside_record || delay_change_time_ == read_time) {
    queued_read_time_ = read_time;
  }
  read_time_ = read_time;
  packet_time_ = packet_time;
}

bool SenderClock::has_sent_until(TimePoint time) const {
  const bool is_live = read_time_ - queued_read_time_ >= kMinUnqueuedDuration ||
                       read_time_ - delay_change_time_ >= kMinConstantDelayDuration;
  return is_live && *epoch_ + packet_time_ - kDelayTolerance >= time;
}

}  // namespace eagerpipe
