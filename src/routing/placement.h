// The decisions of stage placement, as pure functions of what one producer knows about the next stage's shards.
#pragma once

#include <optional>
#include <span>

#include "protocol/load_messages.h"
#include "protocol/route_messages.h"
#include "routing/routing_settings.h"

namespace eagerpipe {

/// One connected shard of the next stage.
struct PeerLoad {
  ShardId shard;
  LoadReport report;
  /// The shards of its node, of which this producer may use only some.
  size_t node_shard_count = 1;
  /// This producer's link to the shard. Its capacity is known only if it was recently too slow.
  QueueSignal link;
  /// How long its frames have recently waited in ports and paths. Unlike the link's own queue, all links of a port
  /// share it.
  double network_delay_s = 0;
  /// The rate of the link during its present backlog, or 0 without one.
  double backlogged_rate = 0;
  /// For how long the shard has acknowledged nothing on this link.
  Duration silent_time{};
  bool is_healthy = true;
  bool is_draining = false;
  /// Its node shares a host with this producer, and with any running node of the producer's role.
  bool is_local = false;
  bool has_local_producer = false;
  /// The demand of the streams that this producer has placed since the report.
  double assigned_demand = 0;
  /// The fraction of the stage's demand that the shard should get.
  double weight = 0;

  /// For a link with a known capacity. One that is far slower than its shard delays even a single chunk.
  double get_max_link_demand() const {
    const double fraction = 1 - kLoadControl.planning_utilization;
    return link.capacity > fraction * report.demand ? fraction * link.capacity : 0;
  }
  bool is_silent() const { return silent_time > 0s; }
  double get_delay_s() const {
    return link.standing_delay_s + report.output_delay_s + report.run_queue.standing_delay_s;
  }
};

using PeerLoads = std::span<PeerLoad* const>;

/// Sets each weight from the shard's compute and port capacity. An unhealthy or draining shard gets 0, unless all are.
void assign_weights(PeerLoads peers);

/// Chooses the shard for stage `stage_index` of `route`, and adds the stream to its assigned demand. `peers` is not
/// empty.
PeerLoad& choose_shard(PeerLoads peers, const RouteOpen& route, size_t stage_index, RoutingSettings::NodePolicy policy);

/// Returns whether a shard other than `source` can take a stream with `byte_rate` at ingress.
bool has_move_target(PeerLoads peers, ShardId source, double byte_rate);

/// Returns the median network delay to the shards of other nodes, which includes that of the producer's own ports.
std::optional<double> compute_usual_network_delay_s(PeerLoads peers, const PeerLoad& peer);

/// Returns whether the link to `peer`, which has a backlog, delivers less than `demand` or than the usual link's load,
/// while the shard's other producers have no such problem. A heavy stream or a replay fills a healthy link too.
bool is_link_slow(PeerLoads peers, const PeerLoad& peer, double demand);

/// Converts bytes per second at ingress to those of the stage's input.
double convert_to_input_rate(PeerLoads peers, double ingress_rate);

/// A new shard knows its input ratio only after some stream's second chunk. Until then that of `peers` applies to its
/// `report`, or it would look idle and get ever more streams.
void convert_unmeasured_demand(PeerLoads peers, LoadReport& report);

/// Returns whether `peer` is dead or so slow that its streams should leave without waiting for a checkpoint.
/// `tolerated_delay` extends the timeout on machines that are known to pause.
bool should_eject(PeerLoads peers, const PeerLoad& peer, Duration tolerated_delay);

/// Returns a notice with the excess of `peer`, or a default notice if no move from it would repay its cost.
OverloadNotice compute_excess(PeerLoads peers, const PeerLoad& peer);

/// `node_count` is the number of the stage's nodes, of which `peers` may be a subset. `has_lost_node` says that one of
/// them is down.
StageSummary summarize_pipeline(PeerLoads peers, size_t node_count, bool has_lost_node);

}  // namespace eagerpipe
