#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"

namespace eagerpipe {

class EventLoop;

/// A node of a circular intrusive list, or its head.
class ListNode {
 public:
  ListNode() = default;
  ListNode(const ListNode&) = delete;
  ListNode& operator=(const ListNode&) = delete;
  ~ListNode() { unlink(); }

  bool is_linked() const { return next_ != this; }
  ListNode& get_next() const { return *next_; }
  void link_before(ListNode& node) {
    previous_ = node.previous_;
    next_ = &node;
    previous_->next_ = this;
    node.previous_ = this;
  }
  void unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  ListNode* previous_ = this;
  ListNode* next_ = this;
};

/// A coalescing deferred call. Destroying it cancels it, also from its own function.
class Task : private ListNode {
 public:
  /// kEvents delivers I/O events. kFlush follows kCompute, so everything that an iteration produces shares one write.
  /// kImmediate runs as soon as the current function returns, for bytes that should leave while they are in cache.
  /// A chain of such tasks must end, because nothing else runs meanwhile.
  enum class Phase : uint8_t { kEvents, kCompute, kFlush, kImmediate };

  Task(EventLoop& loop, std::function<void()> function, Phase phase = Phase::kCompute)
      : loop_(loop), function_(std::move(function)), phase_(phase) {}
  ~Task();

  void schedule();
  void cancel() { unlink(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  std::function<void()> function_;
  Phase phase_;
};

/// Calls a function at a deadline. Destroying it cancels it, also from its own function. Equal deadlines fire in the
/// order in which they were set. A deadline in the past counts as the present.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> function) : loop_(loop), function_(std::move(function)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer();

  /// These replace the current deadline.
  void start_at(TimePoint deadline);
  void start_after(Duration delay);
  /// Periods that a late loop has missed are skipped.
  void start_periodic(Duration interval);
  void cancel();
  bool is_active() const { return heap_index_ != kInactive; }

 private:
  friend class EventLoop;

  static constexpr size_t kInactive = SIZE_MAX;

  EventLoop& loop_;
  std::function<void()> function_;
  Duration interval_{};
  size_t heap_index_ = kInactive;
};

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
  /// The share of the last few hundred milliseconds that was not idle.
  double measure_utilization();
  /// Total time on a CPU. It is less than the time that is not idle if the thread is preempted.
  virtual Duration get_cpu_time() const = 0;
  /// Burns CPU for `duration`. The simulator advances this loop's clock instead.
  virtual void spin_for(Duration duration) = 0;
  /// Lets a real loop leave input waiting for up to `interval`, so that one wake-up serves more of it.
  void set_input_interval(Duration interval) { input_interval_ = interval; }
  Duration get_input_interval() const { return input_interval_; }
  /// Lets a log leave this long between its direct writes, so that each one takes more records.
  void set_write_interval(Duration interval) { write_interval_ = interval; }
  Duration get_write_interval() const { return write_interval_; }
  bool has_scheduled_tasks(Task::Phase phase) const { return task_lists_[static_cast<size_t>(phase)].is_linked(); }

 protected:
  /// TimePoint::min() if a task is scheduled, else the first timer's deadline, or TimePoint::max() without one.
  TimePoint get_next_deadline() const;
  void run_iteration();

  TimePoint time_;

 private:
  friend class Task;
  friend class Timer;

  struct TimerEntry {
    TimePoint deadline;
    uint64_t sequence;
    Timer* timer;

    bool precedes(const TimerEntry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : sequence < other.sequence;
    }
  };

  void run_tasks(Task::Phase phase);
  void run_first_task(ListNode& list);
  void run_immediate_tasks();
  void run_timers();
  void call_function(std::function<void()>& function);
  void forget_function(const std::function<void()>& function);
  void set_deadline(Timer& timer, TimePoint deadline);
  void remove_timer(Timer& timer);
  void sift_timer(size_t index, TimerEntry entry);

  std::array<ListNode, 4> task_lists_;
  /// A 4-ary min-heap.
  std::vector<TimerEntry> timer_heap_;
  uint64_t next_timer_sequence_ = 0;
  /// Null once the owner of the running function is destroyed.
  const std::function<void()>* running_function_ = nullptr;
  Duration input_interval_{};
  Duration write_interval_{};
  double utilization_ = 0;
  /// The time of the last measurement, if there was one, and the idle time then.
  std::optional<TimePoint> utilization_time_;
  Duration utilization_idle_time_{};
};

inline void Task::schedule() {
  if (!is_linked()) {
    link_before(loop_.task_lists_[static_cast<size_t>(phase_)]);
  }
}

}  // namespace eagerpipe
