#pragma once

#include <array>
#include <map>

#include <cereal/types/map.hpp>
#include <cereal/types/utility.hpp>

#include "controller/delay_evidence.h"
#include "controller/exclusion.h"
#include "controller/role_delays.h"

namespace eagerpipe {

/// Examines the slow links of one role that no shard's delay explains. It probes both ends against other nodes: if one
/// end is slow there too, that shard is the cause; if neither is, the path is, and only the pairing changes.
class PairHealth {
 public:
  /// The end of a link that has failed a probe which the other end has passed.
  struct SlowEnd {
    ShardId shard;
    /// Of the rate that was required.
    double achieved_fraction = 0;
  };

  /// Sets `view.slow_pairs`. `elapsed` is the time since the previous call.
  std::optional<SlowEnd> update(RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                                Duration now, Duration elapsed, const ProbeStarter& start_probe);
  /// The role's present rate relative to its recent peak, from which the rates of probes are derived.
  double compute_served_fraction(const RoleView& view) const {
    return (view.load->partition_bytes_per_s + 1) / (peak_partition_bytes_per_s_ + 1);
  }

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
    double required_bytes_per_s = 0;
    PairState state = PairState::kHealthy;
    Exclusion exclusion;
    PendingProbe probe;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(primary, follower, required_bytes_per_s, state, exclusion);
    }
  };

  struct Examination {
    RoleDelays::Link link;
    double required_bytes_per_s = 0;
    Duration deadline{};
    /// Of the primary and of the follower.
    std::array<PendingProbe, 2> probes;
  };

  using LinkId = std::pair<ShardId, ShardId>;

  /// Returns the slowest link whose delay has lasted.
  const RoleDelays::Link* update_evidence(const RoleView& view, const RoleDelays& delays, Duration elapsed);
  void start_examination(const RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                         const RoleDelays::Link& link, Duration now, const ProbeStarter& start_probe);
  std::optional<SlowEnd> finish_examination(const RoleDelays& delays, Duration now);
  void review_pairs(RoleView& view, const RoleDelays& delays, Duration now, const ProbeStarter& start_probe);

  std::map<NodePair, Pair> pairs_;
  std::map<LinkId, DelayEvidence> evidence_;
  /// It grows while examinations find no cause, as with a stream that saturates any pair.
  Duration retry_delay_{};
  Duration next_examination_time_{};
  /// A slow link lowers the present rate, which either end could then reach.
  double peak_partition_bytes_per_s_ = 0;
  /// One at a time bounds the filler.
  std::optional<Examination> examination_;
};

}  // namespace eagerpipe
