#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace eagerpipe::bench {

/// Calls `run_item(item_index, thread_index)` for each index below `item_count`, starting them in order, and waits.
/// Rethrows an exception of `run_item`.
inline void run_in_parallel(size_t item_count, size_t thread_count,
                            const std::function<void(size_t, size_t)>& run_item) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  for (size_t thread_index = 0; thread_index < std::min(thread_count, item_count); ++thread_index) {
    threads.push_back(std::async(std::launch::async, [&, thread_index] {
      for (size_t index = next_index++; index < item_count; index = next_index++) {
        run_item(index, thread_index);
      }
    }));
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
}

}  // namespace eagerpipe::bench
