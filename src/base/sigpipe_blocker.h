#pragma once

#include <csignal>
#include <ctime>

namespace eagerpipe {

/// Discards this thread's SIGPIPE while it exists, for libraries that write to sockets without MSG_NOSIGNAL. Commands
/// do not ignore the signal altogether, because it ends them when the reader of their stdout exits.
class SigpipeBlocker {
 public:
  SigpipeBlocker() {
    sigemptyset(&blocked_signals_);
    sigaddset(&blocked_signals_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &blocked_signals_, &previous_mask_);
  }

  SigpipeBlocker(const SigpipeBlocker&) = delete;
  SigpipeBlocker& operator=(const SigpipeBlocker&) = delete;

  ~SigpipeBlocker() {
    const timespec zero_timeout{};
    sigtimedwait(&blocked_signals_, nullptr, &zero_timeout);
    pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

 private:
  sigset_t blocked_signals_{};
  sigset_t previous_mask_{};
};

}  // namespace eagerpipe
