#pragma once

#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "controller/role_view.h"

namespace eagerpipe {

/// The used fraction of a log above which it takes no further copy. A sink starts to refuse some tenants there.
inline constexpr double kMaxTargetUsedFraction = 0.8;

/// During a planned move a partition has three holders: the primary, the backup that leaves, and its replacement.
inline bool is_moving(const PartitionInfo& partition) {
  return partition.holders.size() == 3;
}

/// Counts one role's partitions per shard, as they will be when the moves in progress have ended, and chooses shards.
class Layout {
 public:
  /// A shard replicates to this many neighbors on each side. More would spread a failure further, but each link costs
  /// acknowledgments, and batches fewer writes (journal/scale.md).
  static constexpr size_t kFollowerDistance = 4;

  struct Usage {
    int primary_count = 0;
    int copy_count = 0;
    /// Into get_eligible_shards(), if the shard is eligible.
    size_t ring_index = 0;
    /// Partitions of this primary by backup. Never iterated.
    absl::flat_hash_map<ShardId, int> follower_counts;
  };

  Layout(const RoleView& view, const std::vector<PartitionInfo>& partitions);

  void add(const PartitionInfo& partition) { count(partition, 1); }
  void remove(const PartitionInfo& partition) { count(partition, -1); }

  /// The shards that may get more partitions. They form a ring, in which neighbors are on different nodes where
  /// possible. A partition that stays among neighbors keeps its peers in the other roles, so it needs no new links.
  const std::vector<ShardId>& get_eligible_shards() const { return eligible_shards_; }
  const Usage& get_usage(ShardId shard) const { return usages_[shard.node][shard.index]; }
  /// Differences in `copy_count` up to this are not worth a move.
  int get_tolerance() const { return tolerance_; }
  /// The number of steps between two shards along the ring.
  size_t get_distance(ShardId first, ShardId second) const;

  /// Whether `target` can take a copy of the mean size on `source`, and keep room for new data.
  bool has_room(ShardId source, ShardId target) const;

  std::optional<ShardId> choose_primary() const;
  /// Returns a lightly used shard on a node that is not among `holders`: in another zone than the first holder if
  /// possible, and its neighbor or follower unless another shard has far fewer copies.
  std::optional<ShardId> choose_backup(std::span<const Holder> holders) const;

 private:
  void count(const PartitionInfo& partition, int step);
  Usage& find_or_add_usage(ShardId shard);

  const RoleView& view_;
  std::vector<ShardId> eligible_shards_;
  std::vector<std::vector<Usage>> usages_;
  int tolerance_ = 1;
};

}  // namespace eagerpipe
