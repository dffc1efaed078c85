#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace eagerpipe {

/// Limits how often a loop with many small events polls, so that they share a wake-up. The real loop and the simulated
/// one both use it. See journal/event-batching.md.
class PollBatcher {
 public:
  void record_poll(TimePoint time, size_t event_count) {
    poll_time_ = time;
    sample_event_count_ += event_count;
  }

  /// The earliest time of the next poll of `loop`.
  TimePoint compute_next_poll_time(EventLoop& loop) {
    if (const Duration elapsed = loop.get_time() - sample_start_time_; elapsed >= kSampleTime) {
      const double utilization = loop.measure_utilization();
      const bool has_many_small_events =
          elapsed < sample_event_count_ * kMaxEventGap && elapsed * utilization < sample_event_count_ * kMaxEventWork;
      // The busier the loop, the more its CPU time is worth, and the less a delay adds to its queueing.
      const double weight = std::min(2 * utilization, 1.0);
      batch_interval_ = has_many_small_events ? from_seconds(to_seconds(kMaxBatchInterval) * weight) : 0s;
      sample_event_count_ = 0;
      sample_start_time_ = loop.get_time();
    }
    return poll_time_ + batch_interval_;
  }

  /// Until when an idle `loop` ignores events. Its input interval does not delay its first timer, at `deadline`.
  TimePoint compute_sleep_end_time(EventLoop& loop, TimePoint deadline) {
    return std::max(compute_next_poll_time(loop), std::min(deadline, poll_time_ + loop.get_input_interval()));
  }

 private:
  static constexpr Duration kSampleTime = 250ms;
  static constexpr Duration kMaxEventGap = 1ms;
  static constexpr Duration kMaxEventWork = 400us;
  /// Each credit round trip of a large chunk takes up to twice this.
  static constexpr Duration kMaxBatchInterval = 1500us;

  Duration batch_interval_{};
  TimePoint poll_time_;
  TimePoint sample_start_time_;
  size_t sample_event_count_ = 0;
};

}  // namespace eagerpipe
