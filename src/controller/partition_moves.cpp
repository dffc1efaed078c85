#include "controller/partition_moves.h"

#include <algorithm>
#include <set>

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

constexpr double kOverloadRatio = 1.1;
/// Moving a rate between two shards lowers their maximum only if they differ by more than that rate. The rest of this
/// factor keeps measurement noise from moving it back.
constexpr double kMoveMargin = 1.3;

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

class CountBalancer {
 public:
  CountBalancer(const RoleView& view, const std::vector<PartitionInfo>& partitions)
      : view_(view), layout_(view, partitions) {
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

  bool balance(PartitionInfo& partition, bool is_heavy) {
    const bool is_primary_draining = !view_.is_eligible(partition.holders[0].shard.node);
    const bool is_backup_draining = !view_.is_eligible(partition.holders[1].shard.node);
    if (is_backup_draining) {
      return try_move(partition, kDrainSpeedup * move_limit_, [](ShardId /*target*/) { return true; });
    }
    if (is_primary_draining) {
      return try_swap(partition, kDrainSpeedup * move_limit_);
    }
    const ShardId primary = partition.holders[0].shard;
    const ShardId backup = partition.holders[1].shard;
    const int primary_excess = layout_.get_usage(primary).primary_count - layout_.get_usage(backup).primary_count;
    if (!is_heavy && primary_excess > std::max(1, layout_.get_tolerance() / 2) && try_swap(partition, move_limit_)) {
      return true;
    }
    const bool shares_zone = view_.is_same_zone(primary.node, backup.node);
    const int backup_count = layout_.get_usage(backup).copy_count;
    const int max_target_count = backup_count - layout_.get_tolerance() - 1;
    if (!shares_zone && (is_heavy || min_copy_count_ > max_target_count || backup_count < mean_copy_count_)) {
      return false;
    }
    return try_move(partition, move_limit_, [&](ShardId target) {
      const bool would_share_zone = view_.is_same_zone(primary.node, target.node);
      return would_share_zone != shares_zone ? shares_zone
                                             : !is_heavy && layout_.get_usage(target).copy_count <= max_target_count;
    });
  }

 private:
  bool try_swap(PartitionInfo& partition, int limit) {
    if (swap_counts_[partition.holders[0].shard] >= limit || swap_counts_[partition.holders[1].shard] >= limit) {
      return false;
    }
    ++swap_counts_[partition.holders[0].shard];
    ++swap_counts_[partition.holders[1].shard];
    layout_.remove(partition);
    swap_holders(partition);
    layout_.add(partition);
    return true;
  }

  template <class Predicate>
  bool try_move(PartitionInfo& partition, int limit, Predicate is_improvement) {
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
    layout_.remove(partition);
    start_backup_move(view_, partition, *target);
    layout_.add(partition);
    return true;
  }

  const RoleView& view_;
  Layout layout_;
  int move_limit_ = 0;
  int mean_copy_count_ = 0;
  int min_copy_count_ = INT32_MAX;
  ShardId emptiest_shard_;
  int failed_search_count_ = 0;
  absl::flat_hash_map<ShardId, int> move_counts_;
  absl::flat_hash_map<ShardId, int> swap_counts_;
};

/// A shard transmits twice its primary bytes, to the backup and onward, and receives the bytes of all its copies. Each
/// direction is balanced by itself.
class ByteBalancer {
 public:
  ByteBalancer(const RoleView& view, const RoleLoad& load, const std::vector<PartitionInfo>& partitions)
      : view_(view), shards_(Layout(view, partitions).get_eligible_shards()) {
    for (size_t id = 0; id < partitions.size(); ++id) {
      const double rate = load.heavy_bytes_per_s[id] > 0 ? load.heavy_bytes_per_s[id] : load.light_bytes_per_s;
      if (load.heavy_bytes_per_s[id] > 0 && is_moving(partitions[id])) {
        mark_changing(partitions[id]);
      }
      if (partitions[id].state == PartitionState::kActive) {
        primary_rates_[partitions[id].holders.front().shard] += rate;
        copy_rates_[partitions[id].holders.front().shard] += rate;
        copy_rates_[partitions[id].holders.back().shard] += rate;
        primary_limit_ += kOverloadRatio * rate / std::max<size_t>(shards_.size(), 1);
      }
    }
  }

  bool try_swap(PartitionInfo& partition, double rate) {
    const ShardId backup = partition.holders[1].shard;
    if (!view_.is_eligible(backup.node) ||
        !try_shift(primary_rates_, primary_limit_, partition.holders[0].shard, backup, rate)) {
      return false;
    }
    swap_holders(partition);
    mark_changing(partition);
    return true;
  }

  /// Moves the backup to a shard with which a later round swaps, or off a shard that receives too much.
  bool try_move(PartitionInfo& partition, double rate) {
    const ShardId backup = partition.holders[1].shard;
    if (changing_shards_.contains(partition.holders[0].shard) || changing_shards_.contains(backup)) {
      return false;
    }
    std::optional<ShardId> target = find_lightest(primary_rates_, partition);
    if (target && try_shift(primary_rates_, primary_limit_, partition.holders[0].shard, *target, rate)) {
      copy_rates_[backup] -= rate;
      copy_rates_[*target] += rate;
    } else if (target = find_lightest(copy_rates_, partition);
               !target || !try_shift(copy_rates_, 2 * primary_limit_, backup, *target, rate)) {
      return false;
    }
    start_backup_move(view_, partition, *target);
    return true;
  }

 private:
  using Rates = absl::flat_hash_map<ShardId, double>;

  void mark_changing(const PartitionInfo& partition) {
    for (const Holder& holder : partition.holders) {
      changing_shards_.insert(holder.shard);
    }
  }

  static bool try_shift(Rates& rates, double limit, ShardId source, ShardId target, double rate) {
    const double source_rate = rates[source];
    if (source_rate <= limit || source_rate - rates[target] <= kMoveMargin * rate) {
      return false;
    }
    rates[source] -= rate;
    rates[target] += rate;
    return true;
  }

  std::optional<ShardId> find_lightest(Rates& rates, const PartitionInfo& partition) const {
    const NodeId primary = partition.holders[0].shard.node;
    const NodeId backup = partition.holders[1].shard.node;
    std::optional<ShardId> lightest;
    double lightest_rate = 0;
    for (const ShardId shard : shards_) {
      const bool is_allowed = shard.node != primary && shard.node != backup && !changing_shards_.contains(shard) &&
                              (!view_.is_same_zone(primary, shard.node) || view_.is_same_zone(primary, backup));
      if (is_allowed && (!lightest || rates[shard] < lightest_rate)) {
        lightest = shard;
        lightest_rate = rates[shard];
      }
    }
    return lightest;
  }

  const RoleView& view_;
  std::vector<ShardId> shards_;
  Rates primary_rates_;
  Rates copy_rates_;
  /// The map does not show the swap that is to follow a move, so a shard starts moves in batches, when it has no swap
  /// left. Other shards do not wait for it: in a large cluster some shard is always changing.
  std::set<ShardId> changing_shards_;
  double primary_limit_ = 0;
};

}  // namespace

bool balance_partition_counts(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions) {
  CountBalancer balancer(view, partitions);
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
    is_changed |= balancer.balance(partitions[id], load.heavy_bytes_per_s[id] > 0);
  }
  return is_changed;
}

bool balance_partition_bytes(const RoleView& view, const RoleLoad& load, std::vector<PartitionInfo>& partitions) {
  std::vector<PartitionId> heavy_ids;
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (load.heavy_bytes_per_s[id] > 0 && is_stable(view, partitions[id])) {
      heavy_ids.push_back(id);
    }
  }
  if (heavy_ids.empty()) {
    return false;
  }
  std::ranges::stable_sort(heavy_ids, std::greater{}, [&](PartitionId id) { return load.heavy_bytes_per_s[id]; });
  ByteBalancer balancer(view, load, partitions);
  bool is_changed = false;
  for (const PartitionId id : heavy_ids) {
    is_changed |= balancer.try_swap(partitions[id], load.heavy_bytes_per_s[id]);
  }
  for (const PartitionId id : heavy_ids) {
    is_changed |= balancer.try_move(partitions[id], load.heavy_bytes_per_s[id]);
  }
  return is_changed;
}

}  // namespace eagerpipe
