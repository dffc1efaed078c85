#pragma once

#include <future>
#include <memory>
#include <thread>

#include "base/error.h"
#include "node/node_config.h"
#include "runtime/emulated_network.h"
#include "runtime/tcp_network.h"

namespace eagerpipe {

/// An event loop on its own thread, with the network that the node's configuration asks for.
class LoopThread {
 public:
  /// `emulator` may be null. Only the thread of a shard, which has a `shard_index`, shares memory with the nodes of its
  /// host, because the agent tests the ports. An exception from the loop ends the process.
  LoopThread(const std::string& thread_name, const NodeConfig& config, LinkEmulator* emulator,
             std::optional<size_t> shard_index = std::nullopt);
  ~LoopThread() { stop(); }

  EpollLoop& get_loop() { return loop_; }
  Network& get_network() { return *network_; }
  /// Afterwards, the objects of this loop may be destroyed on the calling thread.
  void stop();

  /// Runs `function` on the loop. It may run after the caller has given up, so it captures no local by reference.
  template <class Function>
  auto submit(Function function) {
    auto task = std::make_shared<std::packaged_task<decltype(function())()>>(std::move(function));
    loop_.post([task] { (*task)(); });
    return task->get_future();
  }

 private:
  EpollLoop loop_;
  TcpNetwork tcp_network_;
  std::unique_ptr<Network> emulated_network_;
  std::unique_ptr<Network> tls_network_;
  std::unique_ptr<Network> host_network_;
  Network* network_ = &tcp_network_;
  std::thread thread_;
};

/// Throws Error (kUnavailable) if the result does not come in time.
template <class Result>
Result wait_for_result(std::future<Result> future, std::chrono::seconds timeout = 5s) {
  if (future.wait_for(timeout) != std::future_status::ready) {
    throw Error(ExitCode::kUnavailable,
                "an event loop of this node has not answered for " + std::to_string(timeout.count()) + " s");
  }
  return future.get();
}

}  // namespace eagerpipe
