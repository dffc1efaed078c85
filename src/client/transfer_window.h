#pragma once

#include <functional>
#include <unordered_map>

#include "base/containers.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// Bounds the chunks in transit on one link to what it carries in a few seconds. A link shares its rate among all of
/// them, so on a slow one none would otherwise be accepted for minutes, and a lost link would discard them all.
class TransferWindow {
 public:
  class Sender : public WaitListHook<> {
   public:
    virtual ~Sender() = default;
    /// A sender that waits for its receiver instead of the link must not keep others out.
    virtual bool is_in_transit() const = 0;
    /// Its next try_start succeeds, if it is made in this call.
    virtual void on_turn() = 0;
  };

  /// `count_acknowledged_bytes` returns the link's total.
  TransferWindow(EventLoop& loop, std::function<uint64_t()> count_acknowledged_bytes);

  /// Returns whether a chunk of `byte_count` may start now. If not, `sender` gets on_turn later.
  bool try_start(Sender& sender, uint64_t byte_count);
  /// Must precede the destruction of `sender`.
  void remove_sender(const Sender& sender);

 private:
  bool has_room();
  void run_turns();

  EventLoop& loop_;
  std::function<uint64_t()> count_acknowledged_bytes_;
  /// The size of each sender's latest chunk, and their sum.
  std::unordered_map<const Sender*, uint64_t> bytes_by_sender_;
  uint64_t total_bytes_ = 0;
  /// The acknowledged bytes at the start of this period and of the previous one.
  uint64_t period_start_bytes_ = 0;
  uint64_t previous_start_bytes_ = 0;
  TimePoint period_start_time_;
  WaitList<Sender> waiters_;
  const Sender* current_sender_ = nullptr;
  Timer timer_;
};

}  // namespace eagerpipe
