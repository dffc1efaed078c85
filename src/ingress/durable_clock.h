#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "runtime/event_loop.h"

namespace eagerpipe {

/// Measures a timeout that spans changes of the primary. It follows the monotonic clock, and its owner logs a reading
/// at intervals. The next primary continues from that reading, and believes the wall clock only for about one interval.
/// So a wrong wall clock, like a long downtime, can only extend the timeout.
class DurableClock {
 public:
  /// This is stored data.
  struct Reading {
    int64_t time_s = 0;
    /// 0 if there is no reading.
    int64_t wall_time_s = 0;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(time_s, wall_time_s);
    }
  };

  DurableClock(EventLoop& loop, Duration timeout, Reading reading)
      : loop_(&loop), interval_s_(std::max<int64_t>(timeout / 1s / kIntervalCount, kMinIntervalS)) {
    // A negative age counts too, so that the offset between two primaries' wall clocks does not add up.
    const int64_t age_s = loop.get_wall_time_s() - reading.wall_time_s;
    const bool is_plausible = std::abs(age_s) <= 2 * interval_s_;
    start_time_ = loop.get_time() - (reading.time_s + (is_plausible ? age_s : 0)) * 1s;
    due_time_s_ = reading.time_s + (is_plausible ? interval_s_ : 0);
  }

  int64_t get_time_s() const { return (loop_->get_time() - start_time_) / 1s; }
  bool is_reading_due() const { return get_time_s() >= due_time_s_; }

  /// The caller logs it.
  Reading take_reading() {
    due_time_s_ = get_time_s() + interval_s_;
    return {get_time_s(), loop_->get_wall_time_s()};
  }

 private:
  static constexpr int64_t kIntervalCount = 256;
  static constexpr int64_t kMinIntervalS = 2;

  EventLoop* loop_;
  int64_t interval_s_;
  TimePoint start_time_;
  int64_t due_time_s_ = 0;
};

}  // namespace eagerpipe
