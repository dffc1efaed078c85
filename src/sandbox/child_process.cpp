#include "sandbox/child_process.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include <spawn.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

pid_t spawn_sandbox(int socket) {
  // A launcher or a plugin may have set it to be ignored, and the kernel would then discard the child's exit status.
  std::signal(SIGCHLD, SIG_DFL);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const std::array<const char*, 3> arguments{"eagerpipe", kSandboxCommand, nullptr};
  pid_t id = 0;
  const int error =
      posix_spawn(&id, "/proc/self/exe", &actions, nullptr, const_cast<char**>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "posix_spawn");
  }
  return id;
}

}  // namespace

ChildProcess::ChildProcess(EpollLoop& loop, const std::function<void()>& on_event) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "socketpair");
  }
  socket_ = FileDescriptor(sockets[0]);
  id_ = spawn_sandbox(FileDescriptor(sockets[1]).get());
  try {
    process_descriptor_ = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, id_, 0)));
    if (!process_descriptor_.is_valid()) {
      throw std::system_error(errno, std::generic_category(), "pidfd_open");
    }
    const auto handler = [on_event](uint32_t /*events*/) { on_event(); };
    socket_watch_.emplace(loop, socket_.get(), EPOLLIN | EPOLLOUT | EPOLLET, handler);
    exit_watch_.emplace(loop, process_descriptor_.get(), EPOLLIN | EPOLLET, handler);
  } catch (...) {
    stop();
    throw;
  }
}

size_t ChildProcess::send_bytes(ByteView bytes) {
  // An error means that the process has ended, which poll_exit reports.
  return std::max<ssize_t>(send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0);
}

void ChildProcess::receive_bytes(Bytes& bytes) {
  std::array<uint8_t, 64U << 10> buffer;
  for (ssize_t size = 0; (size = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0;) {
    append_bytes(bytes, ByteView(buffer).first(size));
  }
}

const std::optional<siginfo_t>& ChildProcess::poll_exit() {
  if (siginfo_t info{}; !exit_ && waitid(P_PID, id_, &info, WEXITED | WNOHANG) == 0 && info.si_pid != 0) {
    exit_ = info;
  }
  return exit_;
}

void ChildProcess::kill() {
  if (!exit_) {
    ::kill(id_, SIGKILL);
  }
}

void ChildProcess::stop() {
  if (!exit_) {
    kill();
    waitpid(id_, nullptr, 0);
  }
}

}  // namespace eagerpipe
