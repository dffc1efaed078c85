#include "runtime/event_loop.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kHeapArity = 4;
constexpr Duration kUtilizationPeriod = 400ms;

}  // namespace

Task::~Task() {
  loop_.forget_function(function_);
}

Timer::~Timer() {
  cancel();
  loop_.forget_function(function_);
}

void Timer::start_at(TimePoint deadline) {
  interval_ = {};
  loop_.set_deadline(*this, std::max(deadline, loop_.get_time()));
}

void Timer::start_after(Duration delay) {
  start_at(loop_.get_time() + delay);
}

void Timer::start_periodic(Duration interval) {
  EAGERPIPE_CHECK(interval > Duration::zero());
  start_after(interval);
  interval_ = interval;
}

void Timer::cancel() {
  if (is_active()) {
    loop_.remove_timer(*this);
  }
}

double EventLoop::measure_utilization() {
  const Duration elapsed = time_ - std::exchange(utilization_time_, time_).value_or(time_);
  const Duration idle_time = get_idle_time() - std::exchange(utilization_idle_time_, get_idle_time());
  if (elapsed > 0s) {
    const double weight = std::min(1.0, to_seconds(elapsed) / to_seconds(kUtilizationPeriod));
    utilization_ += weight * (1 - to_seconds(idle_time) / to_seconds(elapsed) - utilization_);
  }
  return utilization_;
}

TimePoint EventLoop::get_next_deadline() const {
  if (std::ranges::any_of(task_lists_, &ListNode::is_linked)) {
    return TimePoint::min();
  }
  return timer_heap_.empty() ? TimePoint::max() : timer_heap_.front().deadline;
}

void EventLoop::run_iteration() {
  run_immediate_tasks();
  run_tasks(Task::Phase::kEvents);
  run_timers();
  run_tasks(Task::Phase::kCompute);
  run_tasks(Task::Phase::kFlush);
}

void EventLoop::run_tasks(Task::Phase phase) {
  ListNode& scheduled = task_lists_[static_cast<size_t>(phase)];
  // Replacing the head moves the whole list.
  ListNode batch;
  batch.link_before(scheduled);
  scheduled.unlink();
  while (batch.is_linked()) {
    run_first_task(batch);
    run_immediate_tasks();
  }
}

void EventLoop::run_first_task(ListNode& list) {
  auto& task = static_cast<Task&>(list.get_next());
  task.unlink();
  call_function(task.function_);
}

void EventLoop::run_immediate_tasks() {
  for (ListNode& scheduled = task_lists_[static_cast<size_t>(Task::Phase::kImmediate)]; scheduled.is_linked();) {
    run_first_task(scheduled);
  }
}

void EventLoop::run_timers() {
  const TimerEntry limit{time_, next_timer_sequence_, nullptr};
  while (!timer_heap_.empty() && timer_heap_.front().precedes(limit)) {
    const TimerEntry entry = timer_heap_.front();
    Timer& timer = *entry.timer;
    if (timer.interval_ == Duration::zero()) {
      remove_timer(timer);
    } else {
      set_deadline(timer, time_ + timer.interval_ - (time_ - entry.deadline) % timer.interval_);
    }
    call_function(timer.function_);
    run_immediate_tasks();
  }
}

void EventLoop::call_function(std::function<void()>& function) {
  // The closure lives on the stack during the call, so that it survives the destruction of its owner.
  std::function<void()> closure = std::exchange(function, nullptr);
  running_function_ = &function;
  closure();
  if (running_function_ != nullptr) {
    function = std::move(closure);
    running_function_ = nullptr;
  }
}

void EventLoop::forget_function(const std::function<void()>& function) {
  if (running_function_ == &function) {
    running_function_ = nullptr;
  }
}

void EventLoop::set_deadline(Timer& timer, TimePoint deadline) {
  if (!timer.is_active()) {
    timer.heap_index_ = timer_heap_.size();
    timer_heap_.emplace_back();
  }
  sift_timer(timer.heap_index_, {deadline, next_timer_sequence_++, &timer});
}

void EventLoop::remove_timer(Timer& timer) {
  const TimerEntry last = timer_heap_.back();
  timer_heap_.pop_back();
  if (last.timer != &timer) {
    sift_timer(timer.heap_index_, last);
  }
  timer.heap_index_ = Timer::kInactive;
}

void EventLoop::sift_timer(size_t index, TimerEntry entry) {
  const auto fill_vacancy = [&](const TimerEntry& source) {
    timer_heap_[index] = source;
    source.timer->heap_index_ = index;
  };
  while (index > 0 && entry.precedes(timer_heap_[(index - 1) / kHeapArity])) {
    fill_vacancy(timer_heap_[(index - 1) / kHeapArity]);
    index = (index - 1) / kHeapArity;
  }
  for (size_t first = index * kHeapArity + 1; first < timer_heap_.size(); first = index * kHeapArity + 1) {
    size_t best = first;
    for (size_t child = first + 1; child < std::min(first + kHeapArity, timer_heap_.size()); ++child) {
      best = timer_heap_[child].precedes(timer_heap_[best]) ? child : best;
    }
    if (!timer_heap_[best].precedes(entry)) {
      break;
    }
    fill_vacancy(timer_heap_[best]);
    index = best;
  }
  fill_vacancy(entry);
}

}  // namespace eagerpipe
