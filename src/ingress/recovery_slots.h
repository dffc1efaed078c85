#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/time.h"

namespace eagerpipe {

/// Bounds the streams of a shard that are between a reroute and their first new result. Replaying thousands at once
/// would fill the stages' memory and delay the streams that a failure has spared (P3). The stream that has stalled for
/// longest gets the next slot.
class RecoverySlots {
 public:
  /// One stream's claim. Destroying it releases it.
  class Claim {
   public:
    Claim(RecoverySlots& slots, std::function<void()> on_granted) : slots_(slots), on_granted_(std::move(on_granted)) {}
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() { release(); }

    /// If it returns false, `on_granted` runs later, inside another claim's release.
    bool acquire(TimePoint stall_start_time) {
      if (!is_held_ && slots_.held_count_ < slots_.limit_) {
        take();
      } else if (!is_held_ && !position_) {
        position_ = slots_.waiting_.emplace(stall_start_time, this);
      }
      return is_held_;
    }

    /// Also ends a wait.
    void release() {
      stop_waiting();
      slots_.held_count_ -= std::exchange(is_held_, false) ? 1 : 0;
      if (slots_.held_count_ < slots_.limit_ && !slots_.waiting_.empty()) {
        Claim& next = *slots_.waiting_.begin()->second;
        next.take();
        next.on_granted_();
      }
    }

   private:
    void take() {
      stop_waiting();
      is_held_ = true;
      ++slots_.held_count_;
    }

    void stop_waiting() {
      if (position_) {
        slots_.waiting_.erase(*std::exchange(position_, std::nullopt));
      }
    }

    RecoverySlots& slots_;
    std::function<void()> on_granted_;
    std::optional<std::multimap<TimePoint, Claim*>::iterator> position_;
    bool is_held_ = false;
  };

  /// The limit grows with the shard, so that the time to reroute all its streams does not.
  void set_stream_count(size_t stream_count) { limit_ = std::max(kMinLimit, stream_count / 32); }

 private:
  static constexpr size_t kMinLimit = 48;

  size_t limit_ = kMinLimit;
  size_t held_count_ = 0;
  std::multimap<TimePoint, Claim*> waiting_;
};

}  // namespace eagerpipe
