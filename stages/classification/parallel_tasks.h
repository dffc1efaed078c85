#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include <absl/functional/function_ref.h>
#include <sched.h>

namespace eagerpipe {

/// The cores that this thread may use, but at most 8, beyond which the compilation of an indicator set gains nothing.
inline size_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? std::min(CPU_COUNT(&cores), 8) : 1;
}

/// Runs the tasks 0 to `task_count` - 1 on up to `thread_count` threads, of which the caller's has the index 0.
inline void run_parallel_tasks(size_t task_count, size_t thread_count,
                               absl::FunctionRef<void(size_t task_index, size_t thread_index)> run_task) {
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&](size_t thread_index) {
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      run_task(index, thread_index);
    }
  };
  std::vector<std::future<void>> threads;
  for (size_t index = 1; index < std::min(task_count, thread_count); ++index) {
    threads.push_back(std::async(std::launch::async, run_tasks, index));
  }
  run_tasks(0);
  std::ranges::for_each(threads, &std::future<void>::get);
}

}  // namespace eagerpipe
