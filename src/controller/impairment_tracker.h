#pragma once

#include <map>
#include <optional>
#include <string>

#include <cereal/types/optional.hpp>

#include "base/time.h"
#include "controller/hold_down.h"
#include "controller/role_view.h"
#include "controller/slow_node_detector.h"
#include "replication/probe_request.h"

namespace eagerpipe {

/// Finds the nodes of one role that run but cannot replicate. A primary that is itself cut off reports all of its
/// followers, so the node with the most reporters is blamed, one at a time, and never half of the role. A node
/// stays impaired until it passes a probe, so that no stream is moved to it to find out.
class ImpairmentTracker {
 public:
  struct Impairment {
    uint64_t incarnation = 0;
    std::string reason = "it awaits a probe";
    Duration start_time{};
    /// The time before the first probe. It doubles when the fault recurs soon, as one that no probe finds does.
    Duration min_duration{};
    std::optional<Duration> probe_time;
    std::optional<Duration> end_time;
    /// Default unless the rates showed the fault.
    SlowNodeDetector::SlowNode slow_node;
    /// As NodeObservation::still_replicates.
    bool still_replicates = false;

    /// Omits `reason` and `probe_time`, which change with every probe. A new leader runs its own probes, and retires
    /// the copies that have not moved yet.
    template <class Archive>
    void serialize(Archive& archive) {
      archive(incarnation, start_time, min_duration, end_time, slow_node);
    }
  };

  /// Reads the reports in `view`, and sets `is_impaired` in it. Returns true if a node has just become impaired.
  bool update(RoleView& view, Duration now);
  /// Call it after `update`. The caller adds the peers, and starts the probes.
  std::map<NodeId, ProbeRequest> take_due_probes(const RoleView& view);
  /// Null unless `node` was impaired at the last update.
  const Impairment* find_impairment(NodeId node) const;

  /// The state that the next leader continues with. It changes only at events, not with time alone.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(hold_down_, impairments_, is_first_update_);
  }

 private:
  struct FaultSummary {
    size_t reporter_count = 0;
    NodeId last_reporter = kNoNode;
    std::string reason;
    bool is_certain = false;
    bool is_role_error = false;
    SlowNodeDetector::SlowNode slow_node;
  };

  void impair_untested_nodes(RoleView& view);
  void review_impairment(RoleView& view, NodeId node, Impairment& impairment) const;
  /// So many others fail that a faulty holder is better than none. A drain can wait.
  bool is_node_needed(const RoleView& view, const Impairment& impairment) const;
  uint64_t get_required_rate(const RoleView& view, NodeId node, ResourceLoad LogReport::*resource) const;
  std::map<NodeId, FaultSummary> summarize_faults(const RoleView& view) const;
  void add_slow_node(RoleView& view, std::map<NodeId, FaultSummary>& summaries);
  void impair(RoleView& view, NodeId node, const FaultSummary& summary);

  HoldDown hold_down_;
  SlowNodeDetector slow_node_detector_;
  std::map<NodeId, Impairment> impairments_;
  bool is_first_update_ = true;
  std::optional<Duration> first_report_time_;
  Duration now_{};
};

}  // namespace eagerpipe
