#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace eagerpipe {

/// Every tuning value of the control logic, which docs/load-balancing.md describes. None of them affects a result or
/// the safety of stored data (I13).
struct LoadControl {
  // Signal, stage placement and failure detection.

  /// The period of every measurement, load report and decision.
  Duration interval = 100ms;
  /// A queue whose minimum sojourn time in an interval exceeds this has a standing delay that is worth removing.
  Duration target_delay = 20ms;
  /// A shorter delay in the network is never congestion. It is a mean, and the slowest frames wait four times as long.
  Duration min_network_delay = 5ms;
  /// The windows of one link cause a shorter network delay, so a longer one shows that many links fill a port.
  Duration full_port_delay = 10ms;
  /// The time constant of served rates and capacities.
  Duration averaging_time = 600ms;
  /// The same for changes of a compute capacity that may be noise.
  Duration smoothing_time = 4s;
  /// A capacity that no traffic has confirmed for this long is unknown again, and an ejection this old is forgotten.
  Duration estimate_lifetime = 30s;
  /// Weights are computed for at least this utilization, so that noise in the capacities cannot concentrate a light
  /// load. A peer with less than the remaining fraction of the typical capacity gets nothing until it is needed.
  double planning_utilization = 0.65;
  /// The duration of a first ejection, and of the good signal that readmits a peer.
  Duration ejection_time = 1s;
  /// The relative error of a measured capacity. Smaller differences are ignored, and a known limit is used up to the
  /// rest.
  double capacity_margin = 0.2;
  /// Below this utilization, fixed costs distort a measured capacity, and no move repays its cost.
  double min_utilization = 0.06;
  /// A shard sheds streams if its demand exceeds its share by this fraction for `move_delay`, or sooner if it has a
  /// standing delay. A shorter excess ends before a move could help.
  double share_tolerance = 0.05;
  Duration move_delay = 600ms;
  /// A stream that was asked to move is not asked again for this long.
  Duration move_cooldown = 2s;
  /// The most streams that a shard sheds at once. Each move costs a checkpoint and a restore at every stage.
  size_t max_stream_moves = 200;
  /// A stream with this fraction of its shard's demand is heavy: it needs a shard whose other streams can make room.
  double heavy_stream_fraction = 0.2;
  /// A producer ejects a shard whose standing delay exceeds `min_hop_timeout` plus `outlier_ratio` times the usual
  /// delay, which is that of the other shards plus that of its own timers.
  Duration min_hop_timeout = 400ms;
  double outlier_ratio = 3;
  /// Ingress resets a route that makes no progress for this long, or twice that after a failure, which stays within P3.
  /// Hops report failures, so this only covers a lost report.
  Duration route_stall_timeout = 4s;
  /// In a large stage, producers use subsets that give each shard at least this many producers.
  size_t min_producers_per_shard = 4;

  // Placement of partitions, which docs/control-plane.md describes.

  /// A holder or the leader is down after `outlier_ratio` times its longest recent gap between heartbeats. That ratio
  /// also makes a holder's delay, or a change of a partition's rate, an outlier.
  Duration heartbeat_interval = 200ms;
  /// A disk, follower or node that has made no progress for this long has failed.
  Duration holder_stall_delay = 1500ms;
  /// The time constant of a partition's expected load. It spans a few flush intervals of the taps.
  Duration partition_smoothing_time = 8s;
  /// Below this payload rate per shard, partitions count as equal.
  double negligible_bytes_per_s = 1e6;
  /// The fraction of its share by which the loads of two shards must differ after a move between them.
  double imbalance_tolerance = 0.03;
  /// A move costs an epoch and reconnections whatever its load is. So it counts as at least this much of a mean
  /// partition, and one with less does not repay that cost.
  double min_move_load = 0.5;
  /// The period of planned moves, and the fraction of a shard's share that may be in backfills at once. The urgent
  /// budget is for swaps, drains and congested shards. A partition that exceeds it alone is heavy.
  Duration move_interval = 250ms;
  double move_budget = 0.03;
  double urgent_move_budget = 0.12;

  // Admission, scheduling and checkpoints.

  /// Excess traffic gets this share of a stage that also has a live backlog.
  uint64_t min_excess_percent = 5;
  /// The same for ingress log writes. It is higher, because the chunks that wait for it are not yet safe.
  uint64_t min_excess_write_percent = 20;
  /// While a queue that live traffic passes too is longer, excess traffic adds only its minimum share to it.
  Duration max_excess_queue_delay = 100ms;
  /// A chunk that has waited longer in the ingress log is backlog, of which only the established rate is live traffic.
  Duration max_log_delay = 50ms;
  /// A stream whose oldest pending chunk is younger has caught up. A longer backlog at a saturated stage is an
  /// overload.
  Duration max_backlog_time = 300ms;
  /// The time constant with which an established rate falls. It spans a failure and the pauses of a bursty stream.
  Duration established_rate_lifetime = 30s;
  /// A stream's weight suffices to replay its input and compute its next result in this time.
  Duration max_replay_time = 2s;
  /// Beyond that, a recovering stream has this fraction of its established rate as its weight, so that every stream
  /// gets a new result before heavy ones drain their backlogs.
  double backlog_weight_factor = 0.2;
  /// A stream's traffic counts as established up to this multiple of its established rate.
  double established_rate_tolerance = 1.25;
  /// A backlog is a stage's shortage only above this utilization. Below it, placement is the remedy.
  double saturated_utilization = 0.9;
  /// An overload refuses a stream for about this long at a time.
  Duration max_refusal_time = 4s;
  /// A tap that lacks log space retries within this time.
  Duration max_retry_delay = 1s;
};

inline constexpr LoadControl kLoadControl;

}  // namespace eagerpipe
