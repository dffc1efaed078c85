#include "node/run_node.h"

#include <condition_variable>
#include <mutex>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/heap.h"
#include "node/admin_server.h"
#include "node/node_drain.h"
#include "node/secret_follower.h"
#include "runtime/stop_signals.h"

namespace eagerpipe {
namespace {

/// An orderly stop lets a leader resign. It cannot interrupt a log scan, a stage call or a blocked disk, and no data
/// depends on it.
constexpr Duration kOrderlyStopTimeout = 1500ms;
constexpr Duration kSecretCheckInterval = 1s;

/// What signals and the node's agent ask of the main thread. A later value overrides an earlier one.
enum class Command : uint8_t { kRun, kRestart, kDrain, kStop };

class CommandSlot {
 public:
  void post_command(Command command) {
    const std::lock_guard lock(mutex_);
    command_ = std::max(command_, command);
    wakeup_.notify_one();
  }

  /// Waits up to `timeout` for a command other than kRun. It returns each kRestart once.
  Command take_command(Duration timeout) {
    std::unique_lock lock(mutex_);
    wakeup_.wait_for(lock, timeout, [this] { return command_ != Command::kRun; });
    return command_ == Command::kRestart ? std::exchange(command_, Command::kRun) : command_;
  }

  bool wait_for_stop(Duration timeout) {
    std::unique_lock lock(mutex_);
    return wakeup_.wait_for(lock, timeout, [this] { return command_ == Command::kStop; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable wakeup_;
  Command command_ = Command::kRun;
};

[[noreturn]] void handle_signals(const StopSignals& signals, const std::shared_ptr<CommandSlot>& commands) {
  if (signals.wait() != SIGINT) {
    commands->post_command(Command::kDrain);
    signals.wait();
  }
  commands->post_command(Command::kStop);
  std::this_thread::sleep_for(kOrderlyStopTimeout);
  std::_Exit(static_cast<int>(ExitCode::kSuccess));
}

/// Returns whether the node must start again.
bool run_incarnation(NodeConfig& config, CommandSlot& commands) {
  Node node(config, [&commands] { commands.post_command(Command::kRestart); });
  std::optional<IndicatorStore> indicators(std::in_place, node);
  std::optional<AdminServer> admin_server(std::in_place, node, *indicators);
  spdlog::info("node {} runs as {}; shard count {}", config.name, config.role, node.get_config().shard_count);
  Command command = Command::kRun;
  for (SecretFollower secrets(config, node); command == Command::kRun;
       command = commands.take_command(kSecretCheckInterval)) {
    secrets.check();
  }
  if (command == Command::kRestart) {
    admin_server.reset();
    indicators.reset();
    node.stop_for_restart();
    return true;
  }
  if (command == Command::kDrain) {
    drain_before_stop(node, std::bind_front(&CommandSlot::wait_for_stop, &commands));
  }
  spdlog::info("stopping");
  return false;
}

}  // namespace

void run_node(NodeConfig config) {
  const StopSignals signals;
  std::signal(SIGPIPE, SIG_IGN);
  if (config.is_memory_preallocated) {
    retain_freed_heap_pages();
  } else {
    start_heap_purge_threads();
  }
  const auto commands = std::make_shared<CommandSlot>();
  std::thread(handle_signals, signals, commands).detach();
  while (run_incarnation(config, *commands)) {
  }
}

}  // namespace eagerpipe
