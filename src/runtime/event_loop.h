#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.h"

namespace eagerpipe {

class Task;
class Timer;

/// The clock and scheduler of one shard, real or simulated. Only `post` may be called from another thread.
///
/// One iteration handles I/O events and posted functions, then due timers, then the Tasks that were scheduled by then,
/// phase by phase. A task that is scheduled during or after its own phase runs in the next iteration, which then does
/// not wait for I/O.
class EventLoop {
 public:
  EventLoop() = default;
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  virtual ~EventLoop() = default;

  /// The time of the last refresh_time. The loop refreshes it after each wait.
  TimePoint get_time() const { return time_; }
  virtual TimePoint refresh_time() = 0;
  /// Seconds since 1970, for retention times only.
  virtual int64_t get_wall_time_s() const = 0;
  virtual uint64_t generate_random() = 0;
  virtual void post(std::function<void()> function) = 0;
  /// Total time spent waiting for events.
  virtual Duration get_idle_time() const = 0;
  /// Burns CPU for `duration`. The simulator advances this loop's clock instead.
  virtual void spin_for(Duration duration) = 0;

 protected:
  TimePoint time_;
};

/// A coalescing deferred call. Destroying it cancels it, also from its own function.
class Task {
 public:
  /// kFlush follows kCompute, so everything that an iteration produces shares one write.
  enum class Phase : uint8_t { kCompute, kFlush };

  Task(EventLoop& loop, std::function<void()> function, Phase phase = Phase::kCompute);
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  ~Task();

  void schedule();
};

/// Calls a function at a deadline. Destroying it cancels it, also from its own function. Equal deadlines fire in the
/// order in which they were set.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> function);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  /// These replace the current deadline.
  void start_at(TimePoint deadline);
  void start_after(Duration delay);
  void start_periodic(Duration interval);
  void cancel();
  bool is_active() const;
};

}  // namespace eagerpipe
