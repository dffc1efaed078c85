#pragma once

#include <future>
#include <map>
#include <optional>
#include <set>

#include "bench/hosts/cpu_throttle.h"
#include "bench/hosts/node_monitor.h"
#include "bench/hosts/scratch_directory.h"

namespace eagerpipe::bench {

/// What the operator has chosen on a host's command line.
struct HostOptions {
  std::string scenario_text;
  /// KEY=VALUE, for every node.
  std::vector<std::string> settings;
  /// Receives the nodes' logs, unless it is empty.
  std::filesystem::path log_directory;
  std::filesystem::path tmpfs_directory = "/dev/shm";
  /// Receives the consumer's JSON Lines, unless it is empty.
  std::filesystem::path results_path;
  bool is_tracing = false;
  /// Shared by the runner and its remote hosts, and the secret of their cluster; empty if all hosts are local.
  std::string secret;
  /// The operator accepts that the runner's requests, and without TLS the nodes' links, are plaintext beyond loopback.
  bool is_plaintext_allowed = false;

  /// Equal on hosts that run the same scenario with the same version and settings.
  uint64_t compute_fingerprint() const;
};

/// Runs a scenario's nodes on this machine, and applies its faults to them. The nodes die with the thread that creates
/// the host, which also calls every method.
class NodeHost {
 public:
  /// The process has one thread. `workload` outlives the host. Throws Error.
  NodeHost(const Workload& workload, const HostOptions& options, const PrepareNodes& request);
  ~NodeHost();

  ClusterAccess create_access() const;
  void start(const RunClock& clock);
  NodeSurvey survey_nodes() { return monitor_.value().survey_nodes(); }
  bool has_node(const std::string& name) const { return nodes_.contains(name); }
  void apply_fault(const ApplyFault& request);
  /// Adds the nodes' records and any errors to `history`.
  void stop(History& history);

 private:
  struct Node {
    LocalProcess process;
    /// The faults that have targeted this process, and whether each is in force.
    std::map<uint32_t, bool> faults;
    int pause_count = 0;
    std::shared_future<void> disk_copy;
    std::optional<CpuThrottle> throttle;
  };

  void stop_process(Node& node, const Fault& fault);
  void kill_process(const Node& node);
  void resume_process(Node& node, const Fault& fault);
  void restart_process(Node& node, const Fault& fault);
  void replace_disk(const Node& node, const Fault& fault, const std::shared_future<void>& disk_copy) const;
  void set_paused(Node& node, bool is_paused);
  std::vector<const Fault*> list_active_faults(const Node& node, std::initializer_list<FaultAction> actions) const;
  /// The targets on other hosts of the faults of `action` that are in force on `node`.
  std::set<std::string> list_peers(const Node& node, FaultAction action) const;
  void post_fault_state(Node& node, const Fault& fault);
  void apply_cost_state(Node& node);
  void post_port_state(const Node& node, size_t port_index) const;
  std::filesystem::path get_old_disk_path(const Node& node) const;
  void record_error(const std::string& name, const std::exception& error);

  const Workload& workload_;
  const Scenario& scenario_;
  bool is_tracing_;
  ScratchDirectory directory_;
  /// On tmpfs in any case, because a store to a mapped file can wait for a busy disk.
  ScratchDirectory port_directory_;
  /// Guards cluster_ and errors_, which the restart threads also use.
  std::mutex mutex_;
  LocalCluster cluster_;
  std::vector<std::string> errors_;
  AdminClient admin_;
  std::map<std::string, Node> nodes_;
  std::map<uint32_t, std::vector<std::string>> fault_targets_;
  std::optional<NodeMonitor> monitor_;
  /// A restarted process dies with its thread, so each waits for this.
  std::promise<void> end_promise_;
  std::shared_future<void> end_future_ = end_promise_.get_future();
  std::vector<std::jthread> restart_threads_;
};

}  // namespace eagerpipe::bench
