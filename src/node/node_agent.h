#pragma once

#include <list>
#include <optional>
#include <vector>

#include "node/peer_map_follower.h"
#include "node/saved_map.h"
#include "node/shard.h"
#include "node/stage_monitor.h"

namespace eagerpipe {

/// A node's connection to the controllers: it passes maps to the shards and their reports to the controllers. It
/// reaches the shards by posting to their loops, so all loops stop before it or a shard is destroyed.
class NodeAgent {
 public:
  /// Called once, if the node must continue as a new incarnation. With `is_map_discarded`, its saved map and its log
  /// are to be deleted before that, unless the log has entries by then.
  using RestartHandler = std::function<void(bool is_map_discarded)>;

  /// `config`, `disk` and `shards` outlive the agent. `incarnation` is that of the shards. Without `validate_stage`,
  /// stages are validated on the first shard, which suits only stages that cannot crash or hang. Throws Error.
  NodeAgent(EventLoop& loop, Network& network, Disk& disk, const NodeConfig& config, uint64_t incarnation,
            std::vector<Shard*> shards, RestartHandler restart_node, StageValidator validate_stage = nullptr);
  ~NodeAgent();

  const std::shared_ptr<const ClusterMap>& get_map() const { return saved_map_.get(); }
  /// A leading controller has answered a recent heartbeat.
  bool has_leader() const;
  /// No controller has a link, and an operator has stopped at least one of them.
  bool are_controllers_stopped() const;
  /// Why the map cannot be saved; usually empty.
  const std::string& get_disk_error() const { return saved_map_.get_error(); }
  /// Asks the leader to move all work off this node. A controller tells the nodes that it stops.
  void request_drain();
  void renew_credential(const std::string& credential) { transport_.renew_credential(credential); }

 private:
  class ControllerLink;

  struct ShardReport {
    LogReport log;
    PipelineUsage usage;
    bool has_log_entries = false;
    std::multiset<NodeId> unreachable_nodes;
    std::multiset<NodeId> slow_nodes;
    std::optional<std::vector<HeartbeatId>> received_heartbeats;
    TenantReport tenants;
  };

  MapIdentity get_map_identity() const;
  void accept_map(std::shared_ptr<const ClusterMap> map);
  /// The shards keep the NodeId of the first map that lists this process.
  bool changes_node_id(const ClusterMap& map) const;
  void leave_controllers();
  void request_restart(bool is_map_discarded, std::string_view cause);
  void follow_peers_without_leader();
  void send_map_to_shards();
  void send_shares_to_shards(TenantShares shares);
  /// The leader's next step after a failure waits for this heartbeat.
  void report_on_new_map();
  /// A heartbeat needs an answer from every shard, so a node with a hung shard is declared down.
  void collect_reports();
  void add_report(size_t shard_index, ShardReport report);
  /// A StageValidator whose errors fit into a message.
  void validate_stage(const PipelineSpec& pipeline, size_t stage_index,
                      const std::function<void(std::string)>& handle_result);

  EventLoop& loop_;
  const NodeConfig& config_;
  NodeInfo node_;
  std::vector<Shard*> shards_;
  RestartHandler restart_node_;
  StageValidator validate_stage_;
  StageMonitor stage_monitor_;
  SavedMap saved_map_;
  /// Control messages carry no stream data, so this pool stays almost empty.
  BufferPool pool_;
  Transport transport_;
  std::list<ControllerLink> links_;
  std::optional<PeerMapFollower> peer_follower_;
  TimePoint start_time_;
  std::optional<TimePoint> last_leader_time_;
  /// When the latest heartbeat that a leader has answered was sent.
  TimePoint map_confirmation_time_;
  Heartbeat heartbeat_;
  MapIdentity reported_identity_;
  size_t missing_report_count_ = 0;
  bool has_log_entries_ = false;
  bool is_restarting_ = false;
  /// Of the first map that has listed this process.
  NodeId node_id_ = kNoNode;
  /// Of the shards that have reported for the next heartbeat.
  std::set<NodeId> unreachable_nodes_;
  std::set<NodeId> slow_nodes_;
  Timer heartbeat_timer_;
};

}  // namespace eagerpipe
