#pragma once

#include <algorithm>
#include <csignal>

#include "base/time.h"

namespace eagerpipe {

/// Blocks SIGINT, SIGTERM and SIGHUP in this thread and in the threads that it starts later, so that they can be
/// awaited.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
      sigaddset(&signals_, signal);
    }
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  int wait() const {
    int signal = 0;
    sigwait(&signals_, &signal);
    return signal;
  }

  /// Returns the signal, or 0 after `timeout`.
  int wait_for(Duration timeout) const {
    const timespec time{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    return std::max(0, sigtimedwait(&signals_, nullptr, &time));
  }

 private:
  sigset_t signals_{};
};

}  // namespace eagerpipe
