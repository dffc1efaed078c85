#pragma once

#include <array>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "controller/role_view.h"

namespace eagerpipe {

/// The used fraction of a log above which it takes no further copy. A sink starts to refuse some tenants there.
inline constexpr double kMaxTargetUsedFraction = 0.8;

/// During a planned move a partition has three full holders: the primary, the backup that leaves, and its replacement.
inline bool is_moving(const PartitionInfo& partition) {
  return partition.holders.size() == 3;
}

/// A shard transmits the bytes of its primaries twice, and receives and writes those of all its copies.
enum LoadDirection : uint8_t { kTransmit, kReceive };

/// Sums one role's partitions per shard, as they will be when the moves in progress have ended, and chooses shards.
class Layout {
 public:
  /// A shard replicates to this many neighbors on each side. More would spread a failure further, but each link costs
  /// acknowledgments, and batches fewer writes (journal/scale.md).
  static constexpr size_t kFollowerDistance = 4;

  struct Usage {
    /// By LoadDirection, in the unit of RoleLoad.
    std::array<double, 2> loads{};
    int copy_count = 0;
    int standby_count = 0;
    /// Into get_eligible_shards(), if the shard is eligible.
    size_t ring_index = 0;
    /// Partitions of this primary by backup. Never iterated.
    absl::flat_hash_map<ShardId, int> follower_counts;
  };

  Layout(const RoleView& view, const std::vector<PartitionInfo>& partitions);

  void add(const PartitionInfo& partition, double load) { count(partition, load, 1); }
  void remove(const PartitionInfo& partition, double load) { count(partition, load, -1); }

  /// The shards that may get more partitions. They form a ring, in which neighbors are on different nodes where
  /// possible. A partition that stays among neighbors keeps its peers in the other roles, so it needs no new links.
  const std::vector<ShardId>& get_eligible_shards() const { return eligible_shards_; }
  const Usage& get_usage(ShardId shard) const;
  /// A shard's equal share.
  double get_full_load(LoadDirection direction) const { return direction == kReceive ? 2 * full_load_ : full_load_; }
  /// A level is a load in multiples of that share.
  double get_level(ShardId shard, LoadDirection direction, double added_load = 0) const {
    return (get_usage(shard).loads[direction] + added_load) / get_full_load(direction);
  }
  double get_max_level(ShardId shard) const {
    return std::max(get_level(shard, kTransmit), get_level(shard, kReceive));
  }
  /// Whether a partition with `load` alone exceeds what may move off one shard at once.
  bool is_dominant(double load) const { return load > kLoadControl.urgent_move_budget * full_load_; }
  /// The number of steps between two shards along the ring.
  size_t get_distance(ShardId first, ShardId second) const;

  /// Whether `target` can take a copy of the mean size on `source`, and keep room for new data. The copy of a very
  /// slow shard only has to fit.
  bool has_room(ShardId source, ShardId target) const;

  std::optional<ShardId> choose_primary() const;
  /// Returns a lightly used shard on a host that is not among `holders`: in another zone than the first holder if
  /// possible, and its neighbor or follower unless another shard has far less load.
  std::optional<ShardId> choose_backup(
      std::span<const Holder> holders,
      absl::FunctionRef<bool(ShardId)> is_allowed = [](ShardId /*shard*/) { return true; }) const;
  /// Returns the allowed shard with the fewest standbys, among the healthy neighbors of `primary` if possible.
  std::optional<ShardId> choose_standby(ShardId primary, absl::FunctionRef<bool(ShardId)> is_allowed) const;
  /// Returns the shard with the lowest finite cost among those near `primary`. A more distant holder would need new
  /// links to its peers in every role.
  std::optional<ShardId> choose_neighbor(ShardId primary, absl::FunctionRef<double(ShardId)> compute_cost) const;

 private:
  void count(const PartitionInfo& partition, double load, int step);
  Usage& find_or_add_usage(ShardId shard);

  const RoleView& view_;
  std::vector<ShardId> eligible_shards_;
  std::vector<std::vector<Usage>> usages_;
  double full_load_;
};

}  // namespace eagerpipe
