#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/pair_health.h"

namespace eagerpipe {

/// Gives each shard of ingress or sink a weight from 0 to 1. A shard with a lasting delay runs at its capacity, so its
/// weight falls below the share that it serves, and rises again with time. A node whose weight is not worth keeping is
/// impaired: it holds no partitions until it passes a probe. See docs/control-plane.md and journal/holder-control.md.
class HolderHealth {
 public:
  /// Reads the reports in `view`, and sets its impairments, weights, congested shards and slow pairs. Returns true if
  /// holders are to be retired that were not before.
  bool update(RoleView& view, const std::vector<PartitionInfo>& partitions, Duration now,
              const ProbeStarter& start_probe);
  /// Why `node` holds no partitions. It is empty unless the node is impaired by a fault.
  std::string describe_impairment(NodeId node) const;
  /// One per shard; empty if all are 1.
  std::span<const double> get_weights(NodeId node) const;
  const std::map<NodePair, PairState>& get_slow_pairs() const { return slow_pairs_; }
  /// The eligible nodes whose pairs with all other eligible nodes are stalled.
  const std::vector<NodeId>& get_isolated_nodes() const { return isolated_nodes_; }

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
    std::vector<double> weights;
    Exclusion exclusion;
    // A new leader runs its own probes, and retires the copies that have not moved yet.
    std::string reason = "it awaits a probe";
    bool still_replicates = false;
    /// The highest full share since the fault. A lull in the load is no recovery.
    double required_bytes_per_s = 0;
    /// When its weights may rise next.
    Duration raise_time{};
    /// One per shard.
    std::vector<PendingProbe> probes;
    /// The other end of the slow path that has impaired it. The shards' probes sum all paths, so this one has its own.
    NodeId slow_peer = kNoNode;
    PendingProbe path_probe;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(incarnation, state, down_count, weights, exclusion);
    }
  };

  struct SlowShard {
    DelayEvidence evidence;
    /// The delay at the latest review of its weight, while it stays slow.
    Duration reviewed_delay{};
  };

  Record& find_or_add_record(const RoleView& view, NodeId node);
  void follow_membership(RoleView& view, NodeId node);
  void publish(RoleView& view) const;
  void normalize_weights(RoleView& view);
  void review_shard(RoleView& view, const std::vector<PartitionInfo>& partitions, const RoleDelays& delays,
                    ShardId shard, Duration elapsed);
  void lower_weight(RoleView& view, ShardId shard, double weight, const std::string& reason);
  void raise_weights(const RoleView& view, NodeId node);
  void impair_if_slow(RoleView& view, const std::vector<PartitionInfo>& partitions, NodeId node,
                      const std::string& reason);
  /// Does nothing if the role cannot lose another node.
  bool try_impair(RoleView& view, NodeId node, const std::string& reason);
  void review_probes(RoleView& view, const std::vector<PartitionInfo>& partitions, NodeId node,
                     const RoleDelays& delays, const ProbeStarter& start_probe);
  /// Returns false while the node has a slow path that has not passed a probe.
  bool review_path(const RoleView& view, NodeId node, Duration max_delay, const ProbeStarter& start_probe);
  void apply_probes(RoleView& view, NodeId node);
  void readmit(RoleView& view, NodeId node, std::string_view reason);

  std::map<NodeId, Record> records_;
  PairHealth pair_health_;
  std::map<NodePair, PairState> slow_pairs_;
  std::vector<NodeId> isolated_nodes_;
  std::map<ShardId, SlowShard> slow_shards_;
  /// A decaying maximum. In an overload the delays fluctuate widely, and each shard would be an outlier in turn.
  Duration usual_delay_{};
  bool is_first_update_ = true;
  Duration now_{};
  /// What the present update has found: a newly impaired node, and a failed one that the role cannot lose.
  bool has_new_impairment_ = false;
  bool has_unreplaced_failure_ = false;
};

}  // namespace eagerpipe
