#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "client/cluster_connection.h"

namespace eagerpipe {

/// Runs a connection's loop on a thread while the application makes no call, so that its links stay open and follow
/// failovers however rarely it calls.
class BackgroundLoop {
 public:
  /// `prepare_run` precedes each run of the loop on that thread, and `handle_fork` a forked process's first call.
  BackgroundLoop(
      ClusterConnection& connection, std::function<void()> prepare_run, std::function<void()> handle_fork = [] {});
  ~BackgroundLoop();

  /// The caller alone uses the connection and the state of its handlers while it holds the result.
  [[nodiscard]] std::unique_lock<std::mutex> lock_connection();

 private:
  void start_thread();
  void stop_thread();
  void run_between_calls(const std::stop_token& stop_token);

  ClusterConnection& connection_;
  std::function<void()> prepare_run_;
  std::function<void()> handle_fork_;
  std::mutex mutex_;
  /// A call has begun since the thread last started to wait.
  bool has_new_call_ = false;
  std::atomic<bool> is_caller_waiting_ = false;
  /// The connection's descriptors are the parent process's. The first call replaces them, and starts the thread.
  bool is_forked_ = false;
  std::jthread thread_;
};

}  // namespace eagerpipe
