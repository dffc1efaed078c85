#pragma once

#include <map>
#include <vector>

#include "controller/role_view.h"

namespace eagerpipe {

/// The standing delays of one role, attributed to the shards and links that cause them.
struct RoleDelays {
  struct Shard {
    /// The longest of `write_delay`, the lateness of the node's heartbeat, and the delay that nearly all of its links
    /// have in one direction.
    Duration delay{};
    Duration write_delay{};
  };

  struct Link {
    ShardId primary;
    ShardId follower;
    /// Includes the primary's write delay.
    Duration delay{};
  };

  /// Of the running nodes that are not impaired.
  std::map<ShardId, Shard> shards;
  std::vector<Link> links;
  /// The delay of the role's better shards. It exceeds the target delay only if the whole role is slow or overloaded.
  Duration usual_delay{};
  Duration median_delay{};
  /// A longer delay is an outlier.
  Duration max_delay{};
  /// A shard or link with this delay makes no progress.
  Duration stall_delay{};
};

/// The result's `usual_delay` is at least `min_usual_delay`.
RoleDelays attribute_delays(const RoleView& view, Duration min_usual_delay = {});

}  // namespace eagerpipe
