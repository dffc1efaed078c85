#pragma once

#include <csignal>
#include <functional>
#include <optional>

#include "eagerpipe/bytes.h"
#include "runtime/epoll_loop.h"

namespace eagerpipe {

/// A process that runs kSandboxCommand, and the non-blocking socket to it. It ends with the thread that created it.
class ChildProcess {
 public:
  /// `on_event` runs when the socket may have become readable or writable, or the process has ended. It may destroy
  /// this object. Throws std::system_error or Error.
  ChildProcess(EpollLoop& loop, const std::function<void()>& on_event);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the process and blocks until it has ended.
  ~ChildProcess() { stop(); }

  pid_t get_id() const { return id_; }
  /// Returns the count of `bytes` that the socket took.
  size_t send_bytes(ByteView bytes);
  /// Appends all that has arrived to `bytes`.
  void receive_bytes(Bytes& bytes);
  /// How the process has ended, if it has.
  const std::optional<siginfo_t>& poll_exit();
  void kill();

 private:
  void stop();

  pid_t id_ = 0;
  std::optional<siginfo_t> exit_;
  FileDescriptor socket_;
  FileDescriptor process_descriptor_;
  std::optional<EpollLoop::Watch> socket_watch_;
  std::optional<EpollLoop::Watch> exit_watch_;
};

}  // namespace eagerpipe
