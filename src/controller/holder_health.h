#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/holder_delays.h"

namespace eagerpipe {

/// Decides which nodes of ingress or sink are impaired or avoided. The holders evade a slow one by themselves, so this
/// covers only faults and lasting slowness. A new leader needs no stored state, because the nodes report a fault for as
/// long as it lasts. See docs/control-plane.md.
class HolderHealth {
 public:
  /// Reads the reports in `view`, and sets its impairments, avoided nodes, congested shards and stalled pairs. Returns
  /// true if holders are to be retired that were not before.
  bool update(RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now);
  /// Why `node` holds no partitions. It is empty unless the node is impaired.
  std::string describe_impairment(NodeId node) const { return node < records_.size() ? records_[node].fault : ""; }
  /// As of the last update.
  bool is_overloaded() const { return is_overloaded_; }
  bool is_avoided(NodeId node) const { return node < records_.size() && records_[node].is_avoided; }

 private:
  /// The time for which a node gets no load back. It doubles when its cause recurs, so that trials become rare.
  struct Exclusion {
    Duration duration{};
    Duration end_time{};

    void start(Duration now, Duration min_duration);
  };

  struct Record {
    uint64_t incarnation = 0;
    bool was_down = false;
    bool is_avoided = false;
    /// Empty unless it is impaired.
    std::string fault;
    /// As `fault`, for a slowness that has not impaired it yet.
    std::string severe_slowness;
    Exclusion failure;
    Exclusion slowness;
    /// As NodeObservation::max_level, while `slowness` lasts.
    double max_level = INFINITY;
    /// The time that it has been congested, weighted by the delay, less the time that it has not.
    Duration evidence{};
    Duration mean_delay{};
  };

  void follow_membership(const RoleView& view, NodeId node);
  /// Returns whether it has impaired a node.
  bool review_faults(RoleView& view, const HolderDelays& delays);
  /// Returns whether it has found a new stalled pair.
  bool review_pairs(RoleView& view, const HolderDelays& delays);
  void review_slowness(RoleView& view, const std::vector<PartitionInfo>& partitions, const HolderDelays& delays,
                       NodeId node, Duration elapsed);
  void follow_handovers(const RoleView& view, const std::vector<PartitionInfo>& partitions);
  void choose_avoided_nodes(RoleView& view);

  /// By NodeId.
  std::vector<Record> records_;
  /// Until when each pair shares no partition.
  std::map<NodePair, Duration> pair_end_times_;
  /// Until then the partitions of the node that was last found slow are moving.
  Duration relief_end_time_{};
  DelayAttributor attributor_;
  bool is_overloaded_ = false;
  Duration now_{};
};

}  // namespace eagerpipe
