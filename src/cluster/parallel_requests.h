#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace eagerpipe {

struct NodeAnswer {
  nlohmann::json body;
  std::optional<Error> error;
};

/// Calls `send_request` with each index below `count` in parallel, so that silent nodes cost one timeout together.
inline std::vector<NodeAnswer> send_in_parallel(size_t count,
                                                const std::function<nlohmann::json(size_t)>& send_request) {
  constexpr size_t kMaxThreadCount = 32;
  std::vector<NodeAnswer> answers(count);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(count, kMaxThreadCount));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = 0; (index = next_index++) < count;) {
        try {
          answers[index].body = send_request(index);
        } catch (const Error& error) {
          answers[index].error = error;
        }
      }
    });
  }
  threads.clear();
  return answers;
}

}  // namespace eagerpipe
