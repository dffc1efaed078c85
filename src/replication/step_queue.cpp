#include "replication/step_queue.h"

namespace eagerpipe::replication {
namespace {

/// Bounds the steps of partitions without entries in one iteration.
constexpr int64_t kStepCost = 8;

}  // namespace

void StepQueue::add_step(Step step, Priority priority) {
  steps_[static_cast<size_t>(priority)].push_back(std::move(step));
  task_.schedule();
}

void StepQueue::retry_blocked_steps() {
  for (auto& [step, priority] : std::exchange(blocked_steps_, {})) {
    add_step(std::move(step), priority);
  }
}

void StepQueue::run_steps() {
  int64_t budget = kIterationBudget;
  for (const Priority priority : {Priority::kHigh, Priority::kLow}) {
    std::deque<Step>& steps = steps_[static_cast<size_t>(priority)];
    for (; budget > 0 && !steps.empty(); budget -= kStepCost) {
      Step step = std::move(steps.front());
      steps.pop_front();
      if (const Result result = step(budget); result == Result::kUnfinished) {
        steps.push_back(std::move(step));
      } else if (result != Result::kDone) {
        blocked_steps_.emplace_back(std::move(step), priority);
      }
    }
    if (!steps.empty()) {
      task_.schedule();
    }
  }
}

StepQueue::Result drop_entries_in_steps(LogStore& store, PartitionId partition, IndexRange range, int64_t& budget) {
  if (budget <= 0) {
    return StepQueue::Result::kUnfinished;
  }
  if (!store.get_segments().can_queue_record()) {
    return StepQueue::Result::kAwaitsDisk;
  }
  const size_t max_count = budget / StepQueue::kEntryChangeCost + 1;
  const size_t count = store.drop_last_entries(partition, range.first_index, range.end_index, max_count);
  budget -= StepQueue::kEntryChangeCost * static_cast<int64_t>(count + 1);
  return count < max_count ? StepQueue::Result::kDone : StepQueue::Result::kUnfinished;
}

}  // namespace eagerpipe::replication
