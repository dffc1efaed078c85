#include "client_api/background_loop.h"

#include <csignal>
#include <utility>

namespace eagerpipe {
namespace {

/// Calls in quick succession do not hand the loop over.
constexpr Duration kTakeoverDelay = 200ms;

}  // namespace

BackgroundLoop::BackgroundLoop(ClusterConnection& connection, std::function<void()> prepare_run)
    : connection_(connection), prepare_run_(std::move(prepare_run)), thread_([this] { run_between_calls(); }) {}

BackgroundLoop::~BackgroundLoop() {
  {
    const auto lock = lock_connection();
    is_stopping_ = true;
  }
  stop_condition_.notify_one();
  thread_.join();
}

std::unique_lock<std::mutex> BackgroundLoop::lock_connection() {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) {
    is_caller_waiting_ = true;
    connection_.stop();
    lock.lock();
    is_caller_waiting_ = false;
  }
  has_new_call_ = true;
  return lock;
}

void BackgroundLoop::run_between_calls() {
  // Signals are the application's.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::unique_lock lock(mutex_);
  try {
    while (!stop_condition_.wait_for(lock, kTakeoverDelay, [this] { return is_stopping_; })) {
      while (!std::exchange(has_new_call_, false) && !is_caller_waiting_) {
        prepare_run_();
        connection_.run();
      }
    }
  } catch (const std::exception&) {  // The next call throws it.
    connection_.fail(std::current_exception());
  }
}

}  // namespace eagerpipe
