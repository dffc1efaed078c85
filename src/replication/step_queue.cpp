#include "replication/step_queue.h"

namespace eagerpipe::replication {
namespace {

/// Bounds the steps of partitions without entries in one iteration.
constexpr int64_t kStepCost = 8;

}  // namespace

void StepQueue::handle_disk_progress() {
  for (; !blocked_steps_.empty(); blocked_steps_.pop_front()) {
    add_step(std::move(blocked_steps_.front()));
  }
}

void StepQueue::run_steps() {
  for (int64_t budget = kIterationBudget; budget > 0 && !steps_.empty(); budget -= kStepCost) {
    Step step = std::move(steps_.front());
    steps_.pop_front();
    if (const Result result = step(budget); result != Result::kDone) {
      (result == Result::kUnfinished ? steps_ : blocked_steps_).push_back(std::move(step));
    }
  }
  if (!steps_.empty()) {
    task_.schedule();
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
