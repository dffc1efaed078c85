#include "node/crash_handler.h"

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <mutex>
#include <system_error>

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>

#include "base/error.h"
#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

/// The write end of the handler's pipe, or -1 while crashes are not held.
std::atomic<int> crash_pipe = -1;
std::atomic<pid_t> node_process_id = 0;
std::atomic<pid_t> reporting_thread_id = 0;
std::array<struct sigaction, NSIG> previous_actions;

/// Returns whether the thread was held. Uses only async-signal-safe calls.
bool hold_thread(int signal) {
  const CrashHandler::Crash crash{gettid(), signal};
  const int pipe = crash_pipe;
  // A process that a stage has forked inherits the handlers and the pipe.
  if (pipe < 0 || getpid() != node_process_id || crash.thread_id == reporting_thread_id ||
      write(pipe, &crash, sizeof crash) != sizeof crash) {
    return false;
  }
  constexpr Duration kPollInterval = 2ms;
  for (Duration time{}; time < CrashHandler::kMaxHoldTime && crash_pipe >= 0; time += kPollInterval) {
    const timespec interval{.tv_nsec = kPollInterval.count()};
    nanosleep(&interval, nullptr);
  }
  return true;
}

void handle_exit() {
  // The rest of `exit` would destroy static objects that the other threads still use.
  if (hold_thread(0)) {
    std::_Exit(static_cast<int>(ExitCode::kFailure));
  }
}

void handle_signal(int signal, siginfo_t* info, void* /*context*/) {
  // A signal from another process says nothing about the call that it interrupts.
  if (info->si_code > 0 || info->si_pid == getpid()) {
    hold_thread(signal);
  }
  // The signal is blocked until this handler returns, so a core dump shows the faulting instruction.
  sigaction(signal, &previous_actions[signal], nullptr);
  raise(signal);
}

void install_handlers() {
  struct sigaction action {};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : kCrashSignals) {
    EAGERPIPE_CHECK(sigaction(signal, &action, &previous_actions[signal]) == 0);
  }
  EAGERPIPE_CHECK(std::atexit(handle_exit) == 0 && std::at_quick_exit(handle_exit) == 0);
}

}  // namespace

CrashHandler::CrashHandler(EpollLoop& loop, std::function<void(const Crash&)> on_crash) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create the crash handler's pipe");
  }
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  watch_.emplace(loop, read_end_.get(), EPOLLIN, [this, on_crash = std::move(on_crash)](uint32_t /*events*/) {
    for (Crash crash; read(read_end_.get(), &crash, sizeof crash) == sizeof crash;) {
      on_crash(crash);
    }
  });
  node_process_id = getpid();
  reporting_thread_id = gettid();
  EAGERPIPE_CHECK(crash_pipe.exchange(write_end_.get()) < 0);
  static std::once_flag once;
  std::call_once(once, install_handlers);
}

CrashHandler::~CrashHandler() {
  allow_exit();
}

void CrashHandler::prepare_thread() {
  // The stack is never freed, because `exit` destroys thread-local objects while a signal may still arrive.
  constexpr size_t kStackBytes = 256U << 10;
  const stack_t stack{.ss_sp = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
                      .ss_size = kStackBytes};
  if (stack.ss_sp == MAP_FAILED || sigaltstack(&stack, nullptr) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a signal stack");
  }
}

void CrashHandler::allow_exit() {
  crash_pipe = -1;
}

}  // namespace eagerpipe
