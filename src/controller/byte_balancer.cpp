// Moves partitions by their measured bytes. See journal/partition-placement.md.
#include <algorithm>

#include "controller/layout.h"
#include "controller/partition_moves.h"

namespace eagerpipe {
namespace {

/// An overloaded shard sheds down to this multiple of the mean, and light partitions fill another up to it.
constexpr double kTargetRatio = 1.01;
/// All neighbors may be above the mean, so they may also fill one that stays this share of the mean below the source.
constexpr double kMinTrimGap = 0.01;
/// Moving a rate between two shards lowers their maximum only if they differ by more than that rate. The rest of this
/// factor keeps measurement noise from moving it back.
constexpr double kMoveMargin = 1.5;
/// A partition with a smaller share of a mean shard's bytes is not worth a move.
constexpr double kMinTrimShare = 0.003;
/// A more distant holder would need new links to its peers in every role.
constexpr size_t kMaxTargetDistance = 2 * Layout::kFollowerDistance;
/// Per shard and round.
constexpr int kMaxTrimCount = 24;

/// Balances each direction by itself. A node with a backlog is no target, because its rate is all that it can take.
class ByteBalancer {
 public:
  ByteBalancer(const RoleView& view, const RoleLoad& load, const std::vector<PartitionInfo>& partitions)
      : view_(view), load_(load), layout_(view, partitions), rates_(view, load, partitions) {
    for (size_t id = 0; id < partitions.size(); ++id) {
      if (load.is_heavy(id) && is_moving(partitions[id])) {
        mark_changing(partitions[id]);
      }
    }
  }

  bool is_worth_trimming(double rate) const { return rate >= kMinTrimShare * rates_.transmit.mean_bytes_per_s; }

  bool swap_heavy(PartitionInfo& partition, double rate) {
    if (!is_swap_useful(partition, rate)) {
      return false;
    }
    swap(partition, rate);
    mark_changing(partition);
    return true;
  }

  /// Moves the backup to a shard with which a later round swaps, or off a shard that receives too much.
  bool move_heavy(PartitionInfo& partition, double rate) {
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    const bool is_blocked = changing_shards_.contains(primary) || changing_shards_.contains(backup);
    const auto is_unchanged = [&](ShardId shard) { return !is_blocked && !changing_shards_.contains(shard); };
    if (load_.transmit_overloaded_shards.contains(primary) &&
        find_target(rates_.transmit, partition, primary, rate, [](ShardId /*shard*/) { return true; })) {
      untrimmed_shards_.insert(primary);
      if (const auto target = find_target(rates_.transmit, partition, primary, rate, is_unchanged)) {
        rates_.transmit.shift(primary, *target, rate);
        move_backup(partition, *target, rate);
        untrimmed_shards_.insert(*target);
        return true;
      }
    }
    if (load_.receive_overloaded_shards.contains(backup)) {
      if (const auto target = find_target(rates_.receive, partition, backup, rate, is_unchanged)) {
        move_backup(partition, *target, rate);
        return true;
      }
    }
    return false;
  }

  /// Evens out the differences that are smaller than a heavy partition. It opens no new replication link for a backup.
  bool trim(PartitionInfo& partition, double rate) {
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    if (is_swap_useful(partition, rate) && may_trim(primary) && can_take(rates_.transmit, primary, backup, rate)) {
      swap(partition, rate);
      ++trim_counts_[primary];
      return true;
    }
    if (!load_.receive_overloaded_shards.contains(backup) || !may_trim(backup)) {
      return false;
    }
    const auto target = find_target(rates_.receive, partition, backup, rate, [&](ShardId shard) {
      return layout_.get_usage(primary).follower_counts.contains(shard) &&
             can_take(rates_.receive, backup, shard, rate);
    });
    if (target) {
      move_backup(partition, *target, rate);
      ++trim_counts_[backup];
    }
    return target.has_value();
  }

 private:
  using Direction = ShardRates::Direction;

  static bool is_shift_useful(Direction& direction, ShardId source, ShardId target, double rate) {
    const double source_rate = direction.bytes_per_s[source];
    return source_rate > kTargetRatio * direction.mean_bytes_per_s &&
           source_rate - direction.bytes_per_s[target] > kMoveMargin * rate;
  }

  bool is_swap_useful(const PartitionInfo& partition, double rate) {
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    return load_.transmit_overloaded_shards.contains(primary) && view_.is_eligible(backup.node) &&
           !view_.has_backlog(backup.node) && is_shift_useful(rates_.transmit, primary, backup, rate);
  }

  bool may_trim(ShardId shard) { return !untrimmed_shards_.contains(shard) && trim_counts_[shard] < kMaxTrimCount; }

  bool can_take(Direction& direction, ShardId source, ShardId target, double rate) const {
    const double limit = std::max(kTargetRatio * direction.mean_bytes_per_s,
                                  direction.bytes_per_s[source] - rate - kMinTrimGap * direction.mean_bytes_per_s);
    return !untrimmed_shards_.contains(target) && direction.bytes_per_s[target] + rate <= limit;
  }

  /// The lightest shard that satisfies `is_candidate` and may be the backup, if `rate` should shift there from
  /// `source`.
  template <class Predicate>
  std::optional<ShardId> find_target(Direction& direction, const PartitionInfo& partition, ShardId source, double rate,
                                     Predicate is_candidate) const {
    const NodeId primary = partition.holders[0].shard.node;
    const NodeId backup = partition.holders[1].shard.node;
    std::optional<ShardId> lightest;
    double lightest_rate = INFINITY;
    for (const ShardId shard : layout_.get_eligible_shards()) {
      const bool is_allowed = shard.node != primary && shard.node != backup && is_candidate(shard) &&
                              layout_.get_distance(partition.holders[0].shard, shard) <= kMaxTargetDistance &&
                              layout_.has_room(partition.holders[1].shard, shard) &&
                              (!view_.is_same_zone(primary, shard.node) || view_.is_same_zone(primary, backup));
      if (is_allowed && direction.bytes_per_s[shard] < lightest_rate && !view_.has_backlog(shard.node)) {
        lightest = shard;
        lightest_rate = direction.bytes_per_s[shard];
      }
    }
    return lightest && is_shift_useful(direction, source, *lightest, rate) ? lightest : std::nullopt;
  }

  void swap(PartitionInfo& partition, double rate) {
    rates_.transmit.shift(partition.holders[0].shard, partition.holders[1].shard, rate);
    swap_holders(partition);
  }

  void move_backup(PartitionInfo& partition, ShardId target, double rate) {
    rates_.receive.shift(partition.holders[1].shard, target, rate);
    start_backup_move(view_, partition, target);
  }

  void mark_changing(const PartitionInfo& partition) {
    for (const Holder& holder : partition.holders) {
      changing_shards_.insert(holder.shard);
      untrimmed_shards_.insert(holder.shard);
    }
  }

  const RoleView& view_;
  const RoleLoad& load_;
  const Layout layout_;
  ShardRates rates_;
  /// The map does not show the swap that is to follow a move, so a shard starts moves in batches, when it has no swap
  /// left. Other shards do not wait for it: in a large cluster some shard is always changing.
  std::set<ShardId> changing_shards_;
  /// Heavy partitions are about to change their load.
  std::set<ShardId> untrimmed_shards_;
  absl::flat_hash_map<ShardId, int> trim_counts_;
};

}  // namespace

bool balance_partition_bytes(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions) {
  if (load.transmit_overloaded_shards.empty() && load.receive_overloaded_shards.empty()) {
    return false;
  }
  ByteBalancer balancer(view, load, partitions);
  std::vector<PartitionId> ids;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (load.is_heavy(id) || (load.may_trim && balancer.is_worth_trimming(load.bytes_per_s[id]))) {
      ids.push_back(id);
    }
  }
  std::ranges::stable_sort(ids, std::greater{}, [&](PartitionId id) { return load.bytes_per_s[id]; });
  bool is_changed = false;
  const auto run_pass = [&](bool is_heavy, auto step) {
    for (const PartitionId id : ids) {
      if (load.is_heavy(id) == is_heavy && is_stable(view, partitions[id])) {
        is_changed |= (balancer.*step)(partitions[id], load.bytes_per_s[id]);
      }
    }
  };
  run_pass(true, &ByteBalancer::swap_heavy);
  run_pass(true, &ByteBalancer::move_heavy);
  run_pass(false, &ByteBalancer::trim);
  return is_changed;
}

}  // namespace eagerpipe
