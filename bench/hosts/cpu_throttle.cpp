#include "bench/hosts/cpu_throttle.h"

#include <algorithm>
#include <csignal>

#include <sys/prctl.h>

#include "base/time.h"

namespace eagerpipe::bench {
namespace {

constexpr Duration kMinPeriod = 4ms;
/// Stopping and continuing a process takes tens of microseconds.
constexpr Duration kMinRunTime = 250us;

}  // namespace

CpuThrottle::CpuThrottle(double cost_factor, std::function<void(int)> send_signal)
    : thread_([cost_factor, send_signal = std::move(send_signal)](const std::stop_token& stop_token) {
        prctl(PR_SET_TIMERSLACK, 1UL);
        const Duration run_time = std::max(kMinRunTime, from_seconds(to_seconds(kMinPeriod) / cost_factor));
        while (!stop_token.stop_requested()) {
          send_signal(SIGSTOP);
          std::this_thread::sleep_for(run_time * (cost_factor - 1));
          send_signal(SIGCONT);
          std::this_thread::sleep_for(run_time);
        }
      }) {}

}  // namespace eagerpipe::bench
