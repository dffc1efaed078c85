#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "replication/entry_channel.h"

namespace eagerpipe::replication {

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
      min_delay_ = std::min(min_delay_.value_or(Duration::max()), now - start_time_);
    }
  }

  /// Returns the standing delay since the previous call: the shortest completed sample, or else the age of the pending
  /// one. Returns null if the link was idle.
  std::optional<Duration> take_standing_delay(TimePoint now) {
    return !min_delay_ && is_timing() ? now - start_time_ : std::exchange(min_delay_, std::nullopt);
  }

 private:
  bool is_timing() const { return session_ && !session_->has_ended; }

  std::shared_ptr<Session> session_;
  EntryIndex index_ = 0;
  TimePoint start_time_;
  std::optional<Duration> min_delay_;
};

}  // namespace eagerpipe::replication
