#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "access/admin_client.h"
#include "bench/hosts/host_messages.h"
#include "bench/hosts/process_statistics.h"
#include "bench/load/run_clock.h"
#include "cluster/local_cluster.h"

namespace eagerpipe::bench {

/// A run stops collecting trace events at this many in all, which bounds the memory of a long one.
inline constexpr size_t kMaxTraceEventCount = 20'000'000;

/// `streams` is an ingress shard's answer to the request "streams".
void append_routes(const Workload& workload, const nlohmann::json& streams, std::vector<StreamRoute>& routes);
/// Fills History::pending_chunks from the surveys at the end of a run.
void record_pending_chunks(const std::vector<NodeSurvey>& surveys, History& history);

/// Samples one machine's processes each second, and notices exits that no fault caused. Thread-safe.
class NodeMonitor {
 public:
  /// `is_tracing` also collects the stages' compute intervals. `workload` outlives the monitor.
  NodeMonitor(const Workload& workload, const std::vector<LocalProcess>& processes, ClientConfig config, RunClock clock,
              bool is_tracing);

  /// Call it with 0 before a planned exit. Both return the pid until now, which is 0 if the process has exited.
  pid_t exchange_pid(const std::string& name, pid_t pid);
  pid_t set_paused(const std::string& name, bool is_paused);
  /// The process runs and is not paused.
  bool is_responsive(const std::string& name) const;
  void signal_if_responsive(const std::string& name, int signal_number) const;

  NodeSurvey survey_nodes();
  /// Takes a last sample, and adds the nodes and any errors to `history`.
  void stop(History& history);

 private:
  struct Node {
    NodeRecord record;
    std::string admin_url;
    pid_t pid = 0;
    bool is_paused = false;
    double earlier_cpu_s = 0;
    TraceCursor trace_cursor;
  };

  size_t find_index(const std::string& name) const;
  void sample_periodically(const std::stop_token& stop_token);
  void sample_nodes();
  void sample_node(Node& node);
  std::vector<pid_t> list_pids() const;
  void read_status(const Node& node, NodeSample& sample) const;
  void read_trace(Node& node) const;
  void read_trace_events(Node& node) const;
  std::vector<StreamRoute> read_routes(const Node& node) const;

  const Workload& workload_;
  AdminClient admin_;
  RunClock clock_;
  bool is_tracing_;
  /// Serializes rounds of sampling, and guards the nodes' samples, exits and intervals.
  std::mutex sampling_mutex_;
  /// Guards pid and is_paused.
  mutable std::mutex state_mutex_;
  std::vector<Node> nodes_;
  /// Written by thread_.
  std::vector<std::string> errors_;
  std::jthread thread_;
};

}  // namespace eagerpipe::bench
