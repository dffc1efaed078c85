#include "sandbox/call_clock.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <string>

#include <fmt/format.h>
#include <unistd.h>

namespace eagerpipe {

ThreadSample sample_thread(pid_t process_id, pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", process_id, thread_id)), line);
  // In proc_pid_stat(5), field 2 is a name in parentheses, 3 the state, 14 the user time and 15 the system time.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  char state = 0;
  fields >> state;
  std::string skipped;
  for (int field = 4; field < 14; ++field) {
    fields >> skipped;
  }
  int64_t user_ticks = 0;
  int64_t system_ticks = 0;
  fields >> user_ticks >> system_ticks;
  return {.cpu_time = (user_ticks + system_ticks) * (Duration(1s) / sysconf(_SC_CLK_TCK)), .is_sleeping = state == 'S'};
}

void CallClock::add_sample(const ThreadSample& sample, TimePoint now) {
  if (previous_time_) {
    // A longer gap is a pause of the process or the machine, which a guest kernel may even count as CPU time.
    constexpr Duration kMaxStep = 2 * kSampleInterval;
    const Duration elapsed = std::min(now - *previous_time_, kMaxStep);
    const Duration step =
        sample.is_sleeping ? elapsed : std::clamp<Duration>(sample.cpu_time - previous_cpu_time_, 0s, kMaxStep);
    call_time_ += step;
    stopped_time_ = step > 0s ? 0s : stopped_time_ + elapsed;
  }
  previous_time_ = now;
  previous_cpu_time_ = sample.cpu_time;
}

}  // namespace eagerpipe
