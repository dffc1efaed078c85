#pragma once

#include <functional>
#include <utility>

#include "base/containers.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// Bounds a tap's unanswered OpenStream requests to one shard. After a failover, all of its streams would otherwise ask
/// at once, time out in the shard's queue and ask again (journal/dense-shards.md). Streams that have input go first.
class OpeningQueue {
 public:
  static constexpr size_t kMaxOpeningCount = 512;
  /// A stream without input gains nothing from a longer queue, which would delay the others' chunks.
  static constexpr size_t kMaxQuietOpeningCount = 64;

  /// One stream's slot, or its wait for one. Destroying it releases it.
  class Claim : public WaitListHook<> {
   public:
    /// `on_turn` runs from the event loop when the next `acquire` succeeds.
    explicit Claim(std::function<void()> on_turn) : on_turn_(std::move(on_turn)) {}
    ~Claim() { release(); }

    /// Returns whether the stream may open now. Otherwise it waits.
    bool acquire(OpeningQueue& queue, bool has_input) {
      const bool has_turn = queue.current_claim_ == this;
      release();
      queue_ = &queue;
      WaitList<Claim>& waiters = has_input ? queue.urgent_claims_ : queue.quiet_claims_;
      is_held_ = has_turn || (waiters.empty() && queue.has_slot(has_input));
      if (is_held_) {
        ++queue.opening_count_;
      } else {
        waiters.push(*this);
      }
      is_quiet_ = !has_input;
      return is_held_;
    }

    /// The stream has got input.
    void expedite() {
      if (is_linked() && std::exchange(is_quiet_, false)) {
        unlink();
        queue_->urgent_claims_.push(*this);
        queue_->task_.schedule();
      }
    }

    /// Also ends a wait.
    void release() {
      unlink();
      if (std::exchange(is_held_, false)) {
        --queue_->opening_count_;
        queue_->task_.schedule();
      }
    }

   private:
    friend class OpeningQueue;

    std::function<void()> on_turn_;
    OpeningQueue* queue_ = nullptr;
    bool is_held_ = false;
    bool is_quiet_ = false;
  };

  /// It outlives its claims.
  explicit OpeningQueue(EventLoop& loop) : task_(loop, [this] { run_turns(); }) {}

 private:
  bool has_slot(bool has_input) const {
    return opening_count_ < (has_input ? kMaxOpeningCount : kMaxQuietOpeningCount);
  }

  void run_turns() {
    for (const bool has_input : {true, false}) {
      for (WaitList<Claim>& claims = has_input ? urgent_claims_ : quiet_claims_;
           !claims.empty() && has_slot(has_input);) {
        current_claim_ = &claims.pop();
        current_claim_->on_turn_();
        current_claim_ = nullptr;
      }
    }
  }

  size_t opening_count_ = 0;
  WaitList<Claim> urgent_claims_;
  WaitList<Claim> quiet_claims_;
  Claim* current_claim_ = nullptr;
  Task task_;
};

}  // namespace eagerpipe
