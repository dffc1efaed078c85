#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/pair_health.h"

namespace eagerpipe {

/// Gives each node of ingress or sink a weight from 0 to 1. A node with a lasting delay runs at its capacity, so its
/// weight falls below the share that it serves, and rises again with time. A node that has failed, or whose weight is
/// not worth keeping, is impaired: it holds no partitions until it passes a probe. See docs/control-plane.md.
class HolderHealth {
 public:
  /// Reads the reports in `view`, and sets its impairments, weights, congested shards and slow pairs. Returns true if
  /// holders are to be retired that were not before.
  bool update(RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now,
              const ProbeStarter& start_probe);
  /// Why `node` holds no partitions. It is empty unless the node is impaired by a fault.
  std::string describe_impairment(NodeId node) const;
  double get_weight(NodeId node) const { return records_.contains(node) ? records_.at(node).weight : 1; }
  const PairHealth& get_pair_health() const { return pair_health_; }

  /// The state that the next leader continues with. It changes only at events, not with time alone.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(records_, pair_health_, is_first_update_);
  }

 private:
  enum class State : uint8_t {
    kServing,
    kDown,
    /// It has returned from a failure and may be flapping. It waits only while the role has no use for it.
    kSpare,
    kImpaired,
  };

  /// Of a node that has had a fault recently.
  struct Record {
    uint64_t incarnation = 0;
    State state = State::kServing;
    uint8_t down_count = 0;
    double weight = 1;
    Exclusion exclusion;
    // A new leader runs its own probes, and retires the copies that have not moved yet.
    std::string reason = "it awaits a probe";
    bool still_replicates = false;
    /// The highest full share since the fault. A lull in the load is no recovery.
    double required_bytes_per_s = 0;
    /// When its weight may rise next.
    Duration raise_time{};
    /// One per shard, and then one for the path to `slow_peer`.
    std::vector<PendingProbe> probes;
    /// The other end of the slow path that has impaired it. The shards' probes sum all paths, so this one has its own.
    NodeId slow_peer = kNoNode;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(incarnation, state, down_count, weight, exclusion);
    }
  };

  Record& find_or_add_record(const RoleView& view, NodeId node);
  void follow_membership(RoleView& view, NodeId node);
  void publish(RoleView& view);
  void review_shard(RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                    ShardId shard, Duration elapsed);
  void lower_weight(RoleView& view, NodeId node, double weight, const std::string& reason);
  void raise_weight(const RoleView& view, NodeId node);
  /// Does nothing if the role cannot lose another node.
  bool try_impair(RoleView& view, NodeId node, const std::string& reason);
  void review_exclusion(RoleView& view, NodeId node, const RoleDelays& delays, const ProbeStarter& start_probe);
  void apply_probes(RoleView& view, NodeId node);
  void readmit(RoleView& view, NodeId node, std::string_view reason);

  std::map<NodeId, Record> records_;
  PairHealth pair_health_;
  std::map<ShardId, DelayEvidence> evidence_;
  /// A decaying maximum. In an overload the delays fluctuate widely, and each shard would be an outlier in turn.
  Duration usual_delay_{};
  bool is_first_update_ = true;
  Duration now_{};
  /// What the present update has found: a newly impaired node, and a failed one that the role cannot lose.
  bool has_new_impairment_ = false;
  bool has_unreplaced_failure_ = false;
};

}  // namespace eagerpipe
