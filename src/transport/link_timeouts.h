// How long a link waits without progress. See journal/bugs/clients/al4-slow-link-timeouts.md.
#pragma once

#include "base/time.h"

namespace eagerpipe::transport {

/// The period of delayed acknowledgments and failure checks while any link has unfinished work. All links share one
/// timer, so they share its wake-up.
inline constexpr Duration kTickInterval = 40ms;
/// The period while none has.
inline constexpr Duration kIdleTickInterval = 6 * kTickInterval;
inline constexpr Duration kHandshakeTimeout = 5s;

/// The longest recent wait that ended with an answer.
class PeakDelay {
 public:
  void record(Duration delay);
  void tick(Duration elapsed);
  Duration get() const { return delay_; }

 private:
  Duration delay_{};
};

/// A link between nodes has fixed timeouts, because they detect failures. Those of a client's link follow the delays of
/// its network; a client learns of a failed node from the map.
class LinkTimeouts {
 public:
  explicit LinkTimeouts(Duration link_timeout) : link_timeout_(link_timeout) {}

  /// Makes this a client's link. `shared_delay`, if not null, is that of all links that use the same access network.
  void make_adaptive(PeakDelay* shared_delay);
  /// For a link that gains nothing from closing early.
  void use_max_silence_timeout() { has_max_silence_timeout_ = true; }
  /// For a link whose only possible peer may be short of CPU time. A handshake takes two iterations of that one's loop.
  void extend_handshake_timeout() { handshake_timeout_count_ = 2; }
  void record_answer_delay(Duration delay);
  /// The next link waits longer, in case the network was only congested.
  void record_timeout();
  void tick(Duration elapsed) { delay_.tick(elapsed); }

  bool is_adaptive() const { return is_adaptive_; }
  /// 0 unless the link is adaptive.
  Duration get_answer_delay() const { return delay_.get(); }
  /// The same, over all links that share the access network.
  Duration get_network_delay() const { return (shared_delay_ != nullptr ? *shared_delay_ : delay_).get(); }
  /// `count` link timeouts, and what the network's delays add.
  Duration get_progress_timeout(int count) const;
  /// A link `is_connecting` until it has measured a round trip.
  Duration get_silence_timeout(bool is_connecting) const;

 private:
  Duration link_timeout_;
  /// get_progress_timeout(1) at the time of make_adaptive.
  Duration initial_timeout_{};
  PeakDelay delay_;
  PeakDelay* shared_delay_ = nullptr;
  int handshake_timeout_count_ = 1;
  bool is_adaptive_ = false;
  bool has_max_silence_timeout_ = false;
};

}  // namespace eagerpipe::transport
