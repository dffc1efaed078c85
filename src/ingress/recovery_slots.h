#pragma once

#include <algorithm>
#include <functional>

#include "base/containers.h"

namespace eagerpipe {

/// Bounds the streams of a shard that are between a reroute and their first new result. Replaying thousands at once
/// would fill the stages' memory and delay the streams that a failure has spared (P3).
class RecoverySlots {
 public:
  /// One stream's claim. Destroying it releases it.
  class Claim : public WaitListHook<> {
   public:
    Claim(RecoverySlots& slots, std::function<void()> on_granted) : slots_(slots), on_granted_(std::move(on_granted)) {}
    ~Claim() { release(); }

    /// If it returns false, `on_granted` runs later, inside another claim's release.
    bool acquire() {
      if (!is_held_ && slots_.held_count_ < slots_.limit_) {
        unlink();
        take();
      } else if (!is_held_) {
        slots_.waiting_.push(*this);
      }
      return is_held_;
    }

    void release() {
      slots_.held_count_ -= std::exchange(is_held_, false) ? 1 : 0;
      if (slots_.held_count_ < slots_.limit_ && !slots_.waiting_.empty() && !is_linked()) {
        Claim& next = slots_.waiting_.pop();
        next.take();
        next.on_granted_();
      }
    }

    bool is_held() const { return is_held_; }

   private:
    void take() {
      is_held_ = true;
      ++slots_.held_count_;
    }

    RecoverySlots& slots_;
    std::function<void()> on_granted_;
    bool is_held_ = false;
  };

  /// The limit grows with the shard, so that the time to reroute all its streams does not.
  void set_stream_count(size_t stream_count) { limit_ = std::max(kMinLimit, stream_count / 32); }

 private:
  static constexpr size_t kMinLimit = 48;

  size_t limit_ = kMinLimit;
  size_t held_count_ = 0;
  WaitList<Claim> waiting_;
};

}  // namespace eagerpipe
