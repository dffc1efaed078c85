#pragma once

#include <atomic>
#include <csignal>

namespace eagerpipe {

inline std::atomic<bool>& get_stop_flag() {
  static constinit std::atomic<bool> is_stopping = false;
  return is_stopping;
}

/// The first SIGINT or SIGTERM sets the stop flag. The same signal again ends the process.
inline void catch_stop_signals() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { get_stop_flag() = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
  ::sigaction(SIGTERM, &action, nullptr);
}

}  // namespace eagerpipe
