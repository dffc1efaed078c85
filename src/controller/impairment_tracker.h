#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "controller/role_view.h"
#include "controller/slow_node_detector.h"

namespace eagerpipe {

/// Finds the nodes of one role that run but cannot replicate. A primary that is itself cut off reports all of its
/// followers, so the node with the most reporters is blamed, one at a time, and never half of the role.
class ImpairmentTracker {
 public:
  struct Impairment {
    uint64_t incarnation = 0;
    std::string reason;
    /// The node gets partitions again from then on; nothing else can show that it has recovered.
    Duration end_time{};
    /// Doubles when the fault recurs soon.
    Duration duration{};
    /// As SlowNode::other_suspect.
    NodeId other_suspect = kNoNode;
  };

  /// Reads the reports in `view`, and sets `is_impaired` in it. Returns true if a node has just become impaired.
  bool update(RoleView& view, Duration now);
  /// Null unless `node` was impaired at the last update.
  const Impairment* find_impairment(NodeId node) const;

 private:
  struct FaultSummary {
    size_t reporter_count = 0;
    NodeId last_reporter = kNoNode;
    std::string reason;
    bool is_certain = false;
    NodeId other_suspect = kNoNode;
  };

  std::map<NodeId, FaultSummary> summarize_faults(const RoleView& view) const;
  void add_slow_node(RoleView& view, std::map<NodeId, FaultSummary>& summaries);
  bool has_impaired_node() const;
  void impair(RoleView& view, NodeId node, const FaultSummary& summary);

  SlowNodeDetector slow_node_detector_;
  std::map<NodeId, Impairment> impairments_;
  std::optional<Duration> first_report_time_;
  Duration now_{};
};

}  // namespace eagerpipe
