#pragma once

#include <map>

#include "controller/role_view.h"

namespace eagerpipe {

/// The standing delays of one role, attributed to the shards that cause them.
struct HolderDelays {
  /// Of the running nodes that are not impaired: the longest of a shard's write delay, the lateness of its node's
  /// heartbeat, and the delay that nearly all of its links have in one direction.
  std::map<ShardId, Duration> shards;
  /// The longest delay of the links between two such nodes.
  std::map<NodePair, Duration> pairs;
  /// The delay of the role's better shards. It exceeds the target delay only if the whole role is slow or overloaded.
  Duration usual_delay{};
  /// A longer delay is an outlier.
  Duration max_delay{};
  /// A shard or link with this delay makes no progress.
  Duration stall_delay{};
};

/// Turns the successive reports of one role into HolderDelays.
class DelayAttributor {
 public:
  /// `elapsed` is the time since the previous call.
  HolderDelays attribute_delays(const RoleView& view, Duration elapsed);

 private:
  /// A primary with few partitions loads one follower at a time, so it is the cause if each was slow in turn.
  Duration compute_primary_delay(ShardId primary, const std::map<NodeId, Duration>& links, double decay);

  /// Decaying maxima. In an overload the delays fluctuate widely, and each shard would be an outlier in turn.
  Duration usual_delay_{};
  std::map<ShardId, std::map<NodeId, Duration>> peak_link_delays_;
};

}  // namespace eagerpipe
