#pragma once

#include <functional>
#include <thread>

namespace eagerpipe::bench {

/// While it exists, a process runs for only 1 / `cost_factor` of the time, as under steal time or a CPU quota.
class CpuThrottle {
 public:
  /// `send_signal` gets SIGSTOP and SIGCONT in turn, on another thread. The last is SIGCONT.
  CpuThrottle(double cost_factor, std::function<void(int)> send_signal);

 private:
  std::jthread thread_;
};

}  // namespace eagerpipe::bench
