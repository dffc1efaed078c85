#pragma once

#include <functional>
#include <optional>

#include "runtime/epoll_loop.h"

namespace eagerpipe {

/// Holds a thread that crashes, or calls `exit`, while another thread reports it. The process and its sockets stay open
/// meanwhile. A process has at most one handler.
class CrashHandler {
 public:
  /// The process ends after this time even without `allow_exit`, because a crash may have broken any other thread. It
  /// covers a failover of the report's ingress partition.
  static constexpr Duration kMaxHoldTime = 5s;

  struct Crash {
    pid_t thread_id = 0;
    /// 0 for a call of `exit`.
    int signal = 0;
  };

  /// Call it on the thread of `loop`, on which `on_crash` runs, and which is itself never held.
  CrashHandler(EpollLoop& loop, std::function<void(const Crash&)> on_crash);
  CrashHandler(const CrashHandler&) = delete;
  CrashHandler& operator=(const CrashHandler&) = delete;
  ~CrashHandler();

  /// Gives the calling thread a signal stack, without which its stack overflow ends the process at once.
  static void prepare_thread();
  /// Lets held threads, and all later crashes, end the process.
  static void allow_exit();

 private:
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::optional<EpollLoop::Watch> watch_;
};

}  // namespace eagerpipe
