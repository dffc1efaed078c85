#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

#include "runtime/event_loop.h"

namespace eagerpipe {

/// Runs one blocking job at a time on its own thread, and then `on_done` on the loop.
class BlockingWorker {
 public:
  BlockingWorker(EventLoop& loop, std::function<void()> job, std::function<void()> on_done)
      : loop_(loop),
        job_(std::move(job)),
        on_done_(std::make_shared<std::function<void()>>(std::move(on_done))),
        thread_([this] { run_jobs(); }) {}

  /// Waits for a job that has started, and drops `on_done`.
  ~BlockingWorker() {
    set_state(State::kStopping);
    thread_.join();
  }

  void start_job() { set_state(State::kRequested); }

 private:
  enum class State : uint8_t { kWaiting, kRequested, kStopping };

  void set_state(State state) {
    {
      const std::lock_guard lock(mutex_);
      state_ = state;
    }
    condition_.notify_one();
  }

  bool wait_for_job() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return state_ != State::kWaiting; });
    return std::exchange(state_, State::kWaiting) == State::kRequested;
  }

  void run_jobs() {
    while (wait_for_job()) {
      job_();
      loop_.post([weak_handler = std::weak_ptr(on_done_)] {
        if (const auto handler = weak_handler.lock()) {
          (*handler)();
        }
      });
    }
  }

  EventLoop& loop_;
  const std::function<void()> job_;
  const std::shared_ptr<std::function<void()>> on_done_;
  std::mutex mutex_;
  std::condition_variable condition_;
  State state_ = State::kWaiting;
  std::thread thread_;
};

}  // namespace eagerpipe
