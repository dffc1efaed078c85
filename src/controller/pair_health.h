#pragma once

#include <map>

#include <cereal/types/map.hpp>
#include <cereal/types/utility.hpp>

#include "controller/exclusion.h"
#include "controller/role_delays.h"

namespace eagerpipe {

/// Separates two nodes of one role if their link has a lasting delay that neither has with others, until the path
/// passes a probe. A primary with few partitions loads one link at a time, so it is the cause if all were slow in turn.
class PairHealth {
 public:
  /// Sets `view.slow_pairs`, and returns whether a pair has become worse. `elapsed` is the time since the last call.
  bool update(RoleView& view, const RoleDelays& delays, Duration now, Duration elapsed,
              const ProbeStarter& start_probe);
  /// Of the last update; usually kNoNode.
  NodeId get_slow_primary() const { return slow_primary_; }
  std::vector<NodePair> list_slow_pairs() const;
  /// The eligible nodes whose pairs with all other eligible nodes are stalled.
  const std::vector<NodeId>& get_isolated_nodes() const { return isolated_nodes_; }

  /// The state that the next leader continues with. It changes only at events, not with time alone.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(pairs_);
  }

 private:
  struct Pair {
    /// The pair is probed in the direction of the link that was slow.
    ShardId primary;
    NodeId follower = kNoNode;
    PairState state = PairState::kHealthy;
    Exclusion exclusion;
    PendingProbe probe;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(primary, follower, state, exclusion);
    }
  };

  struct LinkHistory {
    DelayEvidence evidence;
    Duration report_time{};
    /// Until then, it counts as recently slow.
    Duration slow_end_time{};
    /// If the role cannot lose the primary, the pair is separated after all.
    bool has_blamed_primary = false;
  };

  bool review_links(const RoleView& view, const RoleDelays& delays, Duration now, Duration elapsed);

  std::map<NodePair, Pair> pairs_;
  /// By primary and follower.
  std::map<ShardId, std::map<ShardId, LinkHistory>> links_;
  NodeId slow_primary_ = kNoNode;
  std::vector<NodeId> isolated_nodes_;
};

}  // namespace eagerpipe
