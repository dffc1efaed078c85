#pragma once

#include <list>
#include <mutex>
#include <optional>

#include "controller/etcd_map_store.h"
#include "node/call_watchdog.h"
#include "node/environment_checks.h"
#include "node/loop_thread.h"
#include "node/node_agent.h"
#include "node/port_monitor.h"
#include "sandbox/sandbox_launcher.h"
#include "sandbox/sandbox_validator.h"

namespace eagerpipe {

/// A running node: a thread per shard, and one for the agent and the watchdog. Its methods block, are for any other
/// thread, and throw Error.
class Node {
 public:
  /// Returns when the logs are scanned and the shards listen. `request_restart` is called on another thread if the
  /// owner must call stop_for_restart and replace this object.
  Node(NodeConfig config, std::function<void()> request_restart);
  ~Node() { stop_threads(); }

  const NodeConfig& get_config() const { return config_; }
  std::shared_ptr<const ClusterMap> get_map();
  CredentialAuthority get_authority();
  /// Gives the node further secrets.
  void set_authority(const CredentialAuthority& authority);
  /// The body of `GET /status`.
  nlohmann::json get_status();
  /// One answer per shard.
  nlohmann::json call_roles(const std::string& name, const nlohmann::json& arguments);
  nlohmann::json call_controller(const std::string& name, const nlohmann::json& arguments, const PeerIdentity& caller);
  /// Needs the emulator.
  void inject_fault(const std::string& name, const nlohmann::json& arguments);
  void request_drain();
  /// As NodeAgent::are_controllers_stopped.
  bool are_controllers_stopped();
  /// Deletes the saved map and the empty log if the leader has discarded that map. Only the destructor may follow.
  void stop_for_restart();

 private:
  struct ShardThread {
    ShardThread(size_t index, const NodeConfig& config, LinkEmulator* emulator)
        : thread("shard-" + std::to_string(index), config, emulator, index), sandboxes(thread.get_loop()) {}

    LoopThread thread;
    pid_t thread_id = 0;
    CallSlot call_slot;
    SandboxLauncher sandboxes;
    std::unique_ptr<Disk> disk;
    std::unique_ptr<MapStore> store;
    std::optional<Shard> shard;
    std::optional<Timer> buffer_cache_timer;
  };

  /// Before a new log is created, it makes the agent's checks of the map's owner, and throws their Error.
  void open_saved_map();
  /// Starts further shards, until `shard_count` run.
  void start_shards(size_t shard_count);
  void start_shard(ShardThread& owner, uint16_t index);
  void start_watchdog();
  void stop_threads();
  /// Runs `function` on every shard's thread at once, and returns the list of its results.
  nlohmann::json call_shards(const std::function<nlohmann::json(ShardThread&)>& function);
  /// The addresses of the nodes that `arguments[key]` names.
  std::set<Address> list_peer_addresses(const nlohmann::json& arguments, const std::string& key);

  NodeConfig config_;
  /// Indexed by port.
  std::vector<SocketAddress> local_addresses_;
  FileDescriptor directory_lock_;
  uint64_t incarnation_;
  std::mutex authority_mutex_;
  CredentialAuthority authority_{config_.cluster.create_authority()};
  /// Written on the agent's thread.
  bool is_map_discarded_ = false;
  std::unique_ptr<LinkEmulator> emulator_;
  std::list<ShardThread> shards_;
  LoopThread agent_thread_;
  SandboxLauncher agent_sandboxes_{agent_thread_.get_loop()};
  SandboxValidator validator_;
  std::unique_ptr<Disk> agent_disk_;
  std::optional<NodeAgent> agent_;
  std::optional<PortMonitor> port_monitor_;
  std::optional<CallWatchdog> watchdog_;
};

}  // namespace eagerpipe
