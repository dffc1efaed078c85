#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "replication/messages.h"
#include "runtime/event_loop.h"
#include "storage/log_store.h"

namespace eagerpipe::replication {

/// Runs the work that grows with the stored data, a bounded part in each iteration of the event loop (I14).
class StepQueue {
 public:
  /// In visits of an entry, each of which takes some tens of nanoseconds.
  static constexpr int64_t kIterationBudget = 32768;
  /// The cost of an entry that is loaded by the role, or removed from the index.
  static constexpr int64_t kEntryChangeCost = 4;

  /// Work for which no other shard waits is kLow. A follower that answered late would be reported as slow.
  enum class Priority : uint8_t { kHigh, kLow };
  enum class Result : uint8_t { kDone, kUnfinished, kAwaitsDisk, kAwaitsPeer };
  /// Subtracts its work from `budget`, which is positive, and stops soon after that is no longer so.
  using Step = std::function<Result(int64_t& budget)>;

  explicit StepQueue(EventLoop& loop) : task_(loop, [this] { run_steps(); }) {}

  /// `step` is called until it returns kDone. Unfinished steps take turns, so a large partition delays no small one.
  void add_step(Step step, Priority priority = Priority::kHigh);
  /// Call it when the disk has made progress, and periodically for the steps that await a peer.
  void retry_blocked_steps();

 private:
  void run_steps();

  /// By priority.
  std::array<std::deque<Step>, 2> steps_;
  std::vector<std::pair<Step, Priority>> blocked_steps_;
  Task task_;
};

/// For a step: drops entries from the end of `range`. It needs no free segment, because it frees space.
StepQueue::Result drop_entries_in_steps(LogStore& store, PartitionId partition, IndexRange range, int64_t& budget);

}  // namespace eagerpipe::replication
