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
  /// `config`, `disk` and `shards` outlive the agent. `incarnation` is that of the shards. Without `validate_stage`,
  /// stages are validated on the first shard, which suits only stages that cannot crash or hang. Throws Error.
  NodeAgent(EventLoop& loop, Network& network, Disk& disk, const NodeConfig& config, uint64_t incarnation,
            std::vector<Shard*> shards, StageValidator validate_stage = nullptr);
  ~NodeAgent();

  const std::shared_ptr<const ClusterMap>& get_map() const { return saved_map_.get(); }
  /// A leading controller has answered a recent heartbeat.
  bool has_leader() const;
  /// Asks the leader to move all work off this node.
  void request_drain();

 private:
  class ControllerLink;

  void accept_map(std::shared_ptr<const ClusterMap> map);
  void follow_peers_without_leader();
  void send_map_to_shards();
  /// The leader's next step after a failure waits for this heartbeat.
  void report_on_new_map();
  /// A heartbeat needs an answer from every shard, so a node with a hung shard is declared down.
  void collect_reports();
  void add_report(size_t shard_index, LogReport report, PipelineUsage usage);
  /// A StageValidator whose errors fit into a message.
  void validate_stage(const PipelineSpec& pipeline, size_t stage_index,
                      const std::function<void(std::string)>& handle_result);

  EventLoop& loop_;
  const NodeConfig& config_;
  NodeInfo node_;
  std::vector<Shard*> shards_;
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
  size_t missing_report_count_ = 0;
  Timer heartbeat_timer_;
};

}  // namespace eagerpipe
