#pragma once

#include <algorithm>
#include <cstdint>

#include "base/load_control.h"

namespace eagerpipe {

/// Decides when a peer that failed or was far too slow may get load again. It is ejected for a time that doubles with
/// each relapse, and then probed with filler until its signal has been good for LoadControl::ejection_time.
class PeerHealth {
 public:
  enum class State : uint8_t { kHealthy, kEjected, kProbing };

  State get_state() const { return state_; }
  bool is_healthy() const { return state_ == State::kHealthy; }

  /// Does nothing unless the peer is healthy.
  void eject(TimePoint now) {
    if (!is_healthy()) {
      return;
    }
    const bool is_relapse = now - deadline_ < kLoadControl.estimate_lifetime;
    ejection_time_ = std::clamp(is_relapse ? 2 * ejection_time_ : Duration::zero(), kLoadControl.ejection_time,
                                kLoadControl.estimate_lifetime);
    state_ = State::kEjected;
    deadline_ = now + ejection_time_;
  }

  /// Called every interval. `is_signal_good` is the verdict on the latest probes, and matters only while probing.
  void update(TimePoint now, bool is_signal_good) {
    if (state_ == State::kEjected ? now >= deadline_ : state_ == State::kProbing && !is_signal_good) {
      state_ = State::kProbing;
      deadline_ = now + kLoadControl.ejection_time;
    } else if (state_ == State::kProbing && now >= deadline_) {
      state_ = State::kHealthy;
    }
  }

 private:
  State state_ = State::kHealthy;
  /// The end of the current state. For a healthy peer, it is the time of its readmission.
  TimePoint deadline_;
  Duration ejection_time_{};
};

}  // namespace eagerpipe
