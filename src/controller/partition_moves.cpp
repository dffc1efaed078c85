#include "controller/partition_moves.h"

#include <algorithm>

#include "base/hash.h"
#include "controller/layout.h"

namespace eagerpipe {
namespace {

/// A shard takes part in this fraction of a fair share of moves per round, and in more while a node drains.
constexpr int kRoundsPerShare = 32;
constexpr int kMinMovesPerRound = 2;
constexpr int kDrainSpeedup = 4;
/// Bounds the time of a round in a large cluster whose zones do not allow a balance.
constexpr int kMaxFailedSearchCount = 256;

/// Counts are balanced only towards shards that stay below this multiple of the mean bytes. Otherwise they would undo
/// the moves for bytes whenever noise lowers a rate.
constexpr double kMaxFillRatio = 0.95;

class CountBalancer {
 public:
  CountBalancer(const RoleView& view, const RoleLoad& load, const std::vector<PartitionInfo>& partitions)
      : view_(view), layout_(view, partitions), rates_(view, load, partitions) {
    const auto& shards = layout_.get_eligible_shards();
    mean_copy_count_ = 2 * partitions.size() / std::max<size_t>(shards.size(), 1);
    move_limit_ = std::max(kMinMovesPerRound, mean_copy_count_ / kRoundsPerShare);
    for (const ShardId shard : shards) {
      if (layout_.get_usage(shard).copy_count < min_copy_count_) {
        min_copy_count_ = layout_.get_usage(shard).copy_count;
        emptiest_shard_ = shard;
      }
    }
    for (const PartitionInfo& partition : partitions) {
      for (size_t index = 1; index < partition.holders.size(); ++index) {
        if (partition.holders[index].state == HolderState::kBackfilling || is_moving(partition)) {
          ++move_counts_[partition.holders[index].shard];
        }
      }
    }
  }

  /// Lower goes first. A shard that lacks copies takes them from its neighbors, so that they need few new links.
  size_t get_rank(const PartitionInfo& partition) const {
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    const bool must_move = !view_.is_eligible(primary.node) || !view_.is_eligible(backup.node) ||
                           view_.is_same_zone(primary.node, backup.node);
    const bool has_deficit = min_copy_count_ < mean_copy_count_ - layout_.get_tolerance();
    if (!has_deficit || must_move) {
      return 0;
    }
    // A search for a partition that the emptiest node already holds would fail.
    return primary.node == emptiest_shard_.node ? SIZE_MAX : layout_.get_distance(primary, emptiest_shard_);
  }

  bool balance(PartitionInfo& partition, double rate, bool is_heavy) {
    const bool is_primary_draining = !view_.is_eligible(partition.holders[0].shard.node);
    const bool is_backup_draining = !view_.is_eligible(partition.holders[1].shard.node);
    if (is_backup_draining) {
      return try_move(partition, rate, kDrainSpeedup * move_limit_, [](ShardId /*target*/) { return true; });
    }
    if (is_primary_draining) {
      return try_swap(partition, rate, kDrainSpeedup * move_limit_);
    }
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    const int primary_excess = layout_.get_usage(primary).primary_count - layout_.get_usage(backup).primary_count;
    if (!is_heavy && primary_excess > std::max(1, layout_.get_tolerance() / 2) &&
        can_take(rates_.transmit, backup, rate) && try_swap(partition, rate, move_limit_)) {
      return true;
    }
    const bool shares_zone = view_.is_same_zone(primary.node, backup.node);
    const int backup_count = layout_.get_usage(backup).copy_count;
    const int max_target_count = backup_count - layout_.get_tolerance() - 1;
    if (!shares_zone && (is_heavy || min_copy_count_ > max_target_count || backup_count < mean_copy_count_)) {
      return false;
    }
    return try_move(partition, rate, move_limit_, [&](ShardId target) {
      if (!layout_.has_room(backup, target)) {
        return false;
      }
      const bool would_share_zone = view_.is_same_zone(primary.node, target.node);
      return would_share_zone != shares_zone ? shares_zone
                                             : !is_heavy && layout_.get_usage(target).copy_count <= max_target_count &&
                                                   can_take(rates_.receive, target, rate);
    });
  }

 private:
  static bool can_take(ShardRates::Direction& direction, ShardId shard, double rate) {
    return rate == 0 || direction.bytes_per_s[shard] + rate <= kMaxFillRatio * direction.mean_bytes_per_s;
  }

  bool try_swap(PartitionInfo& partition, double rate, int limit) {
    if (swap_counts_[partition.holders[0].shard] >= limit || swap_counts_[partition.holders[1].shard] >= limit) {
      return false;
    }
    ++swap_counts_[partition.holders[0].shard];
    ++swap_counts_[partition.holders[1].shard];
    rates_.transmit.shift(partition.holders[0].shard, partition.holders[1].shard, rate);
    layout_.remove(partition);
    swap_holders(partition);
    layout_.add(partition);
    return true;
  }

  template <class Predicate>
  bool try_move(PartitionInfo& partition, double rate, int limit, Predicate is_improvement) {
    const ShardId source = partition.holders[1].shard;
    if (move_counts_[source] >= limit || failed_search_count_ >= kMaxFailedSearchCount) {
      return false;
    }
    const std::optional<ShardId> target = layout_.choose_backup(partition.holders);
    if (!target || move_counts_[*target] >= limit || !is_improvement(*target)) {
      ++failed_search_count_;
      return false;
    }
    ++move_counts_[source];
    ++move_counts_[*target];
    rates_.receive.shift(source, *target, rate);
    layout_.remove(partition);
    start_backup_move(view_, partition, *target);
    layout_.add(partition);
    return true;
  }

  const RoleView& view_;
  Layout layout_;
  ShardRates rates_;
  int move_limit_ = 0;
  int mean_copy_count_ = 0;
  int min_copy_count_ = INT32_MAX;
  ShardId emptiest_shard_;
  int failed_search_count_ = 0;
  absl::flat_hash_map<ShardId, int> move_counts_;
  absl::flat_hash_map<ShardId, int> swap_counts_;
};

}  // namespace

bool is_stable(const RoleView& view, const PartitionInfo& partition) {
  return partition.state == PartitionState::kActive && !is_moving(partition) &&
         std::ranges::all_of(partition.holders, [&](const Holder& holder) {
           return holder.state == HolderState::kComplete && view.is_healthy(holder);
         });
}

void swap_holders(PartitionInfo& partition) {
  std::swap(partition.holders[0], partition.holders[1]);
  ++partition.epoch;
}

void start_backup_move(const RoleView& view, PartitionInfo& partition, ShardId target) {
  partition.holders.push_back(view.make_holder(target, HolderState::kBackfilling));
  ++partition.epoch;
}

bool balance_partition_counts(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions) {
  CountBalancer balancer(view, load, partitions);
  // Start at another partition after each change, so that the search limit does not always hide the same ones.
  uint64_t epoch_sum = 0;
  for (const PartitionInfo& partition : partitions) {
    epoch_sum += partition.epoch;
  }
  const size_t first_id = mix_bits(epoch_sum) % partitions.size();
  std::vector<std::pair<size_t, PartitionId>> ranked_ids;
  for (size_t offset = 0; offset < partitions.size(); ++offset) {
    if (const size_t id = (first_id + offset) % partitions.size(); is_stable(view, partitions[id])) {
      ranked_ids.emplace_back(balancer.get_rank(partitions[id]), id);
    }
  }
  std::ranges::stable_sort(ranked_ids, {}, [](const auto& entry) { return entry.first; });
  bool is_changed = false;
  for (const auto& [rank, id] : ranked_ids) {
    is_changed |= balancer.balance(partitions[id], load.bytes_per_s[id], load.is_heavy(id));
  }
  return is_changed;
}

}  // namespace eagerpipe
