#pragma once

#include <optional>

#include "base/time.h"

namespace eagerpipe {

/// Tells a live sender whose clock is behind from one with a backlog. A live sender's packets arrive with a constant
/// delay, which is also their least. That of a backlog grows or shrinks, or has grown.
class SenderClock {
 public:
  /// `packet_time` is that of the last whole packet after the read.
  void record_read(TimePoint read_time, Duration packet_time, bool ends_inside_record);
  /// Whether the sender is known to be live, and has sent all that it captured before `time`.
  bool has_sent_until(TimePoint time) const;

 private:
  /// When the packet of time 0 would have arrived with the least delay.
  std::optional<TimePoint> epoch_;
  TimePoint read_time_;
  Duration packet_time_{};
  /// The last read with another delay, and the last that had one or ended inside a record.
  TimePoint delay_change_time_;
  TimePoint queued_read_time_;
};

}  // namespace eagerpipe
