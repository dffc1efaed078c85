#pragma once

#include <optional>

#include <sys/types.h>

#include "base/time.h"

namespace eagerpipe {

struct ThreadSample {
  Duration cpu_time{};
  /// The thread waits for something of its own choice, and not for a CPU, a page or SIGCONT.
  bool is_sleeping = false;
};

/// Returns an empty sample if the thread does not exist.
ThreadSample sample_thread(pid_t process_id, pid_t thread_id);

/// Measures a stage call against its time limit, in the node and in a child process. It counts only the time in which
/// the calling thread computes or sleeps, so a paused or starved machine does not look like a hang.
class CallClock {
 public:
  /// Samples are at most this far apart, unless the sampling thread is paused or starved too.
  static constexpr Duration kSampleInterval = 100ms;

  /// The measurement starts at the first sample.
  void add_sample(const ThreadSample& sample, TimePoint now);

  Duration get_call_time() const { return call_time_; }
  /// For how long the thread has neither computed nor slept.
  Duration get_stopped_time() const { return stopped_time_; }

 private:
  std::optional<TimePoint> previous_time_;
  Duration previous_cpu_time_{};
  Duration call_time_{};
  Duration stopped_time_{};
};

}  // namespace eagerpipe
