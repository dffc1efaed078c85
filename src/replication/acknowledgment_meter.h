#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "base/queue_meter.h"
#include "replication/entry_channel.h"

namespace eagerpipe::replication {

/// The latest sample of a delay. It holds until the next report, and then expires, so one sample never looks like a
/// lasting delay.
class RecentDelay {
 public:
  void update(std::optional<Duration> sample, Duration elapsed) {
    age_ = sample ? Duration::zero() : age_ + elapsed;
    delay_ = sample || age_ > kLoadControl.heartbeat_interval ? sample : delay_;
  }
  std::optional<Duration> get() const { return delay_; }

 private:
  std::optional<Duration> delay_;
  Duration age_{};
};

/// Times one entry at a time on a link, from its end until the follower acknowledges it. That delay includes every
/// queue of both shards' ports and threads, and the follower's disk.
class AcknowledgmentMeter {
 public:
  void record_entry(const std::shared_ptr<Session>& session, EntryIndex index, TimePoint now) {
    if (!is_timing()) {
      session_ = session;
      index_ = index;
      start_time_ = now;
    }
  }

  /// Call it after a follower's update has changed `Session::acknowledged_index`.
  void record_acknowledgments(TimePoint now) {
    if (is_timing() && session_->acknowledged_index >= index_) {
      session_.reset();
      last_sample_ = now - start_time_;
      mean_sample_ += (last_sample_ - mean_sample_) / 4;
      sample_sum_ += last_sample_;
      ++sample_count_;
      meter_.record_sojourn(last_sample_);
      has_sample_ = true;
    }
  }

  /// The interval's standing delay is its shortest sample. If no sample has ended, it is the age of the pending one, or
  /// `other_delay`, which the caller knows of otherwise.
  void end_interval(TimePoint now, Duration interval, std::optional<Duration> other_delay) {
    const Duration pending_age = is_timing() ? std::max(now - start_time_, delay_.get().value_or(0s)) : 0s;
    const QueueSignal& signal = meter_.end_interval(now, std::max(pending_age, other_delay.value_or(0s)));
    const bool is_in_use = has_sample_ || is_timing() || other_delay;
    delay_.update(is_in_use ? std::optional(signal.get_standing_delay()) : std::nullopt, interval);
    has_sample_ = false;
  }

  /// The mean of the samples since the last call, or the age of the pending one if there is none. Null while the link
  /// is idle.
  std::optional<Duration> take_mean_delay(TimePoint now) {
    if (sample_count_ > 0) {
      return std::exchange(sample_sum_, 0s) / std::exchange(sample_count_, 0);
    }
    return is_timing() ? std::optional(get_current_delay(now)) : std::nullopt;
  }

  /// Null while the link is idle.
  std::optional<Duration> get_standing_delay() const { return delay_.get(); }
  /// Of the last few entries that were acknowledged, so a pending one does not raise it.
  Duration get_usual_delay() const { return mean_sample_; }
  /// Follows the link's queue within one round trip. It is zero while no entry is pending.
  Duration get_current_delay(TimePoint now) const {
    return is_timing() ? std::max(last_sample_, now - start_time_) : Duration::zero();
  }

 private:
  bool is_timing() const { return session_ && !session_->has_ended; }

  std::shared_ptr<Session> session_;
  EntryIndex index_ = 0;
  TimePoint start_time_;
  Duration last_sample_{};
  Duration mean_sample_{};
  Duration sample_sum_{};
  int sample_count_ = 0;
  bool has_sample_ = false;
  QueueMeter meter_;
  RecentDelay delay_;
};

}  // namespace eagerpipe::replication
