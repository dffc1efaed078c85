#pragma once

#include <atomic>
#include <chrono>
#include <csignal>

namespace eagerpipe {

inline std::atomic<bool>& get_stop_flag() {
  static constinit std::atomic<bool> is_stopping = false;
  return is_stopping;
}

inline void handle_stop_signal(int signal_number) {
  // timeout(1) signals its child and then the process group, which is one request.
  constexpr std::chrono::milliseconds kDuplicateInterval{100};
  using Clock = std::chrono::steady_clock;
  static constinit std::atomic<Clock::time_point> interrupt_time;
  static constinit std::atomic<Clock::time_point> termination_time;
  const Clock::time_point now = Clock::now();
  Clock::time_point first_time;
  if (!(signal_number == SIGINT ? interrupt_time : termination_time).compare_exchange_strong(first_time, now) &&
      now - first_time > kDuplicateInterval) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
  get_stop_flag() = true;
}

/// The first SIGINT or SIGTERM sets the stop flag. The same signal again ends the process.
inline void catch_stop_signals() {
  struct sigaction action {};
  action.sa_handler = handle_stop_signal;
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
}

}  // namespace eagerpipe
