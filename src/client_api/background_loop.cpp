#include "client_api/background_loop.h"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <set>
#include <utility>

namespace eagerpipe {
namespace {

/// Calls in quick succession do not hand the loop over.
constexpr Duration kTakeoverDelay = 200ms;

/// No thread exists during a fork, because the child would inherit its locks. This outlives static client objects.
struct LoopRegistry {
  std::mutex mutex;
  std::set<BackgroundLoop*> loops;
};

LoopRegistry& get_registry() {
  static auto* const registry = new LoopRegistry;
  return *registry;
}

}  // namespace

BackgroundLoop::BackgroundLoop(ClusterConnection& connection, std::function<void()> prepare_run,
                               std::function<void()> handle_fork)
    : connection_(connection), prepare_run_(std::move(prepare_run)), handle_fork_(std::move(handle_fork)) {
  static const int error = pthread_atfork(
      [] {
        get_registry().mutex.lock();
        std::ranges::for_each(get_registry().loops, &BackgroundLoop::stop_thread);
      },
      [] {
        std::ranges::for_each(get_registry().loops, &BackgroundLoop::start_thread);
        get_registry().mutex.unlock();
      },
      [] {
        std::ranges::for_each(get_registry().loops, [](BackgroundLoop* loop) { loop->is_forked_ = true; });
        get_registry().mutex.unlock();
      });
  EAGERPIPE_CHECK(error == 0);
  const std::scoped_lock lock(get_registry().mutex);
  start_thread();
  get_registry().loops.insert(this);
}

BackgroundLoop::~BackgroundLoop() {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().loops.erase(this);
  stop_thread();
  if (is_forked_) {
    // Destroying the connection would otherwise close the parent's links, and remove its sockets from its loop.
    connection_.get_loop().release_inherited_descriptors();
  }
}

void BackgroundLoop::start_thread() {
  if (!is_forked_) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run_between_calls(stop_token); });
  }
}

void BackgroundLoop::stop_thread() {
  if (thread_.joinable()) {
    thread_.request_stop();
    connection_.stop();
    thread_.join();
  }
}

std::unique_lock<std::mutex> BackgroundLoop::lock_connection() {
  if (is_forked_) {
    const std::scoped_lock registry_lock(get_registry().mutex);
    connection_.reopen_after_fork();
    handle_fork_();
    is_forked_ = false;
    start_thread();
  }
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

void BackgroundLoop::run_between_calls(const std::stop_token& stop_token) {
  // Signals are the application's.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A call may hold mutex_ for any time, and the thread must be able to end meanwhile.
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  std::condition_variable_any sleep_condition;
  const auto is_stopping = [&] { return stop_token.stop_requested(); };
  while (!sleep_condition.wait_for(sleep_lock, stop_token, kTakeoverDelay, is_stopping)) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    try {
      while (lock && !std::exchange(has_new_call_, false) && !is_caller_waiting_ && !is_stopping()) {
        connection_.check_no_failure();
        prepare_run_();
        connection_.run();
      }
    } catch (const std::exception&) {  // The next call throws it.
      connection_.fail(std::current_exception());
      return;
    }
  }
}

}  // namespace eagerpipe
