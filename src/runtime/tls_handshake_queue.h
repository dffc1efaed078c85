#pragma once

#include <algorithm>

#include "base/containers.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// Runs a server's handshakes in short turns. Each takes half a millisecond, so a thousand clients that connect at once
/// would make the shard seem silent to its peers, whose remedies open further connections (journal/client-maps.md).
class TlsHandshakeQueue {
 public:
  class Handshake : public WaitListHook<> {
   public:
    virtual ~Handshake() = default;
    /// It may destroy any handshake.
    virtual void on_turn() = 0;
  };

  explicit TlsHandshakeQueue(EventLoop& loop) : loop_(loop), task_(loop, [this] { run_turn(); }) {}

  void add_handshake(Handshake& handshake) {
    handshakes_.push(handshake);
    task_.schedule();
  }

 private:
  static constexpr Duration kMinTurnDuration = 1ms;
  static constexpr Duration kMaxTurnDuration = 10ms;

  /// A saturated shard still spends a third of its time on handshakes.
  void run_turn() {
    const TimePoint start_time = loop_.refresh_time();
    const Duration duration = std::clamp((start_time - turn_end_time_) / 2, kMinTurnDuration, kMaxTurnDuration);
    for (turn_end_time_ = start_time; !handshakes_.empty() && turn_end_time_ < start_time + duration;
         turn_end_time_ = loop_.refresh_time()) {
      handshakes_.pop().on_turn();
    }
    if (!handshakes_.empty()) {
      task_.schedule();
    }
  }

  EventLoop& loop_;
  WaitList<Handshake> handshakes_;
  TimePoint turn_end_time_;
  Task task_;
};

}  // namespace eagerpipe
