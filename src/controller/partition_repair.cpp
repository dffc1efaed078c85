#include "controller/partition_repair.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "controller/layout.h"

namespace eagerpipe {
namespace {

bool is_complete(const Holder& holder) {
  return holder.state == HolderState::kComplete;
}

bool was_complete(const Holder& holder) {
  return holder.state != HolderState::kBackfilling;
}

void make_primary(PartitionInfo& partition, size_t holder_index) {
  const auto holder = partition.holders.begin() + holder_index;
  std::rotate(partition.holders.begin(), holder, holder + 1);
  partition.state = PartitionState::kActive;
}

/// Positions stay valid between kWaiting and kLost, so that change keeps the epoch.
bool needs_new_epoch(const PartitionInfo& before, const PartitionInfo& after) {
  return before.holders != after.holders || before.get_primary() != after.get_primary();
}

/// One pass over one role's partitions.
class Repair {
 public:
  Repair(const RoleView& view, std::vector<PartitionInfo>& partitions) : view_(view), partitions_(partitions) {
    view.visit_reports([this](ShardId shard, const LogReport& report) { index_report(shard, report); });
  }

  bool repair_all() {
    for (size_t id = 0; id < partitions_.size(); ++id) {
      if (needs_repair(id)) {
        replace(id, repair(id));
      }
    }
    return is_changed_;
  }

  size_t force_all() {
    size_t forced_count = 0;
    for (size_t id = 0; id < partitions_.size(); ++id) {
      if (partitions_[id].epoch > 0 && partitions_[id].state != PartitionState::kActive) {
        replace(id, force(id));
        forced_count += partitions_[id].state == PartitionState::kActive ? 1 : 0;
      }
    }
    return forced_count;
  }

 private:
  using CopyKey = std::pair<PartitionId, ShardId>;

  bool is_current(PartitionId id, uint32_t epoch) const {
    return id < partitions_.size() && partitions_[id].epoch == epoch;
  }

  void index_report(ShardId reporter, const LogReport& report) {
    for (const CopyPosition& position : report.positions) {
      if (is_current(position.partition, position.map_epoch)) {
        positions_[{position.partition, reporter}] = &position;
      }
    }
    for (const CorruptCopy& copy : report.corrupt_copies) {
      if (is_current(copy.partition, copy.epoch)) {
        corrupt_copies_.insert({copy.partition, reporter});
      }
    }
    for (const SynchronizedFollower& follower : report.synchronized_followers) {
      if (!is_current(follower.partition, follower.epoch) ||
          partitions_[follower.partition].get_primary() != reporter) {
        continue;
      }
      for (Holder& holder : partitions_[follower.partition].holders) {
        if (holder.shard == follower.shard && !is_complete(holder)) {
          holder.state = HolderState::kComplete;
          is_changed_ = true;
        }
      }
    }
  }

  bool is_corrupt(PartitionId id, const Holder& holder) const {
    return !corrupt_copies_.empty() && is_complete(holder) && corrupt_copies_.contains({id, holder.shard});
  }

  const CopyPosition* find_position(PartitionId id, const Holder& holder) const {
    const auto position = positions_.find({id, holder.shard});
    return position != positions_.end() && view_.is_live(holder) ? position->second : nullptr;
  }

  bool needs_repair(PartitionId id) const {
    const PartitionInfo& partition = partitions_[id];
    const auto is_intact = [&](const Holder& holder) { return view_.is_healthy(holder) && !is_corrupt(id, holder); };
    return partition.epoch > 0 &&
           (partition.state != PartitionState::kActive || !std::ranges::all_of(partition.holders, is_intact) ||
            (is_moving(partition) && is_complete(partition.holders.back())));
  }

  PartitionInfo repair(PartitionId id) {
    PartitionInfo partition = partitions_[id];
    const std::optional<size_t> survivor = find_survivor(id);
    if (survivor && !view_.observations[partition.holders[*survivor].shard.node].is_confirmed) {
      return partition;
    }
    for (Holder& holder : partition.holders) {
      if (is_corrupt(id, holder)) {
        holder.state = survivor ? HolderState::kBackfilling : HolderState::kUnverified;
      }
      adopt_restart(holder);
    }
    if (survivor) {
      make_primary(partition, *survivor);
      replace_followers(partition);
    } else if (partition.state == PartitionState::kActive || partition.holders != partitions_[id].holders) {
      partition.state = PartitionState::kWaiting;
    } else {
      compare_copies(id, partition);
    }
    return partition;
  }

  /// The first live holder that has every committed entry, healthy if possible.
  std::optional<size_t> find_survivor(PartitionId id) const {
    const Holders& holders = partitions_[id].holders;
    std::optional<size_t> survivor;
    for (size_t index = 0; index < holders.size(); ++index) {
      const Holder& holder = holders[index];
      if (is_complete(holder) && view_.is_live(holder) && !is_corrupt(id, holder) &&
          (!survivor || (view_.is_healthy(holder) && !view_.is_healthy(holders[*survivor])))) {
        survivor = index;
      }
    }
    return survivor;
  }

  void adopt_restart(Holder& holder) const {
    const NodeInfo& node = view_.nodes[holder.shard.node];
    if (node.is_running() && node.incarnation != holder.incarnation) {
      holder.incarnation = node.incarnation;
      holder.state = was_complete(holder) ? HolderState::kUnverified : HolderState::kBackfilling;
      // A node has fewer shards than before only if it has lost its disk.
      holder.shard.index %= node.shards.size();
    }
  }

  /// A failed follower stays if nothing can replace it; no entry commits without it then.
  void replace_followers(PartitionInfo& partition) {
    Holders holders = {partition.holders.front()};
    std::copy_if(partition.holders.begin() + 1, partition.holders.end(), std::back_inserter(holders),
                 [this](const Holder& holder) { return view_.is_healthy(holder); });
    if (holders.size() > 2 && is_complete(holders.back())) {
      holders.erase(holders.begin() + 1);
    }
    if (holders.size() > 1 || add_backup(holders, HolderState::kBackfilling)) {
      partition.holders = std::move(holders);
    }
  }

  bool add_backup(Holders& holders, HolderState state) {
    const PartitionInfo without_backup{.holders = holders};
    get_layout().add(without_backup);
    const std::optional<ShardId> shard = get_layout().choose_backup(holders);
    get_layout().remove(without_backup);
    if (shard) {
      holders.push_back(view_.make_holder(*shard, state));
    }
    return shard.has_value();
  }

  /// Applies I7 to a partition whose holders have all restarted or are down.
  void compare_copies(PartitionId id, PartitionInfo& partition) const {
    const bool is_sole_copy = std::ranges::count_if(partition.holders, was_complete) == 1;
    std::optional<size_t> winner;
    const CopyPosition* best = nullptr;
    uint64_t committed_index = 0;
    for (size_t index = 0; index < partition.holders.size(); ++index) {
      const Holder& holder = partition.holders[index];
      const CopyPosition* position = find_position(id, holder);
      if (position == nullptr) {
        // Only a backfilling holder can tell that a sole copy is old.
        if (was_complete(holder) || is_sole_copy) {
          partition.state = PartitionState::kWaiting;
          return;
        }
        continue;
      }
      committed_index = std::max(committed_index, position->committed_index);
      if (was_complete(holder) && position->state == CopyState::kUsable &&
          (best == nullptr || get_rank(*position) > get_rank(*best))) {
        winner = index;
        best = position;
      }
    }
    if (best == nullptr || best->last_index < committed_index) {
      partition.state = PartitionState::kLost;
      return;
    }
    for (Holder& holder : partition.holders) {
      const CopyPosition* position = find_position(id, holder);
      const bool may_be_complete =
          was_complete(holder) && position->state == CopyState::kUsable && position->last_index >= committed_index;
      holder.state = may_be_complete ? HolderState::kUnverified : HolderState::kBackfilling;
    }
    partition.holders[*winner].state = HolderState::kComplete;
    make_primary(partition, *winner);
  }

  static std::tuple<bool, uint32_t, uint64_t> get_rank(const CopyPosition& position) {
    return {position.state == CopyState::kUsable, position.epoch, position.last_index};
  }

  PartitionInfo force(PartitionId id) {
    std::optional<ShardId> primary = get_layout().choose_primary();
    const CopyPosition* best = nullptr;
    for (const Holder& holder : partitions_[id].holders) {
      const CopyPosition* position = find_position(id, holder);
      if (position == nullptr && view_.nodes[holder.shard.node].is_running()) {
        return partitions_[id];
      }
      if (position != nullptr && (best == nullptr || get_rank(*position) > get_rank(*best))) {
        primary = holder.shard;
        best = position;
      }
    }
    PartitionInfo partition{.epoch = partitions_[id].epoch, .state = PartitionState::kActive};
    if (primary) {
      partition.holders.push_back(view_.make_holder(*primary, HolderState::kComplete));
    }
    return primary && add_backup(partition.holders, HolderState::kBackfilling) ? partition : partitions_[id];
  }

  void replace(PartitionId id, PartitionInfo partition) {
    PartitionInfo& current = partitions_[id];
    if (partition == current) {
      return;
    }
    partition.epoch += needs_new_epoch(current, partition) ? 1 : 0;
    if (layout_) {
      layout_->remove(current);
      layout_->add(partition);
    }
    current = std::move(partition);
    is_changed_ = true;
  }

  /// Most passes need none.
  Layout& get_layout() { return layout_ ? *layout_ : layout_.emplace(view_, partitions_); }

  const RoleView& view_;
  std::vector<PartitionInfo>& partitions_;
  absl::flat_hash_map<CopyKey, const CopyPosition*> positions_;
  absl::flat_hash_set<CopyKey> corrupt_copies_;
  std::optional<Layout> layout_;
  bool is_changed_ = false;
};

/// Returns every partition once, in the order in which they are dealt over `shard_count` shards. Neighboring shards get
/// neighboring partitions, in ingress and in the sink alike. Routes also stay among neighbors (NodeSelector), so the
/// number of a shard's links does not grow with the cluster.
std::vector<PartitionId> list_in_dealing_order(size_t partition_count, size_t shard_count) {
  // A shard's partitions come from this many ranges, so several ingress shards replay a failed sink shard's streams.
  constexpr size_t kRangeCount = 4;
  const size_t share = partition_count / shard_count;
  // Both are multiples of kRangeCount, so the rotation below is a permutation.
  const size_t stride = (share / kRangeCount + 1) * kRangeCount;
  const size_t rotated_count = partition_count / kRangeCount * kRangeCount;
  std::vector<PartitionId> ids;
  for (size_t turn = 0; turn < partition_count; ++turn) {
    const size_t shard = turn % shard_count;
    const size_t id = shard * share + std::min(shard, partition_count % shard_count) + turn / shard_count;
    ids.push_back(id < rotated_count ? (id + id % kRangeCount * stride) % rotated_count : id);
  }
  return ids;
}

}  // namespace

bool assign_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  if (partitions.front().epoch > 0) {
    return false;
  }
  Layout layout(view, partitions);
  const std::vector<ShardId>& shards = layout.get_eligible_shards();
  if (shards.size() < 2 || shards[0].node == shards[1].node) {
    return false;
  }
  const std::vector<PartitionId> ids = list_in_dealing_order(partitions.size(), shards.size());
  for (size_t turn = 0; turn < ids.size(); ++turn) {
    partitions[ids[turn]] = {.epoch = 1,
                             .state = PartitionState::kActive,
                             .holders = {view.make_holder(shards[turn % shards.size()], HolderState::kComplete)}};
    layout.add(partitions[ids[turn]]);
  }
  for (const PartitionId id : ids) {
    PartitionInfo& partition = partitions[id];
    const ShardId backup = layout.choose_backup(partition.holders).value();
    layout.remove(partition);
    partition.holders.push_back(view.make_holder(backup, HolderState::kComplete));
    layout.add(partition);
  }
  return true;
}

bool repair_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  return Repair(view, partitions).repair_all();
}

size_t force_partitions_active(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  return Repair(view, partitions).force_all();
}

}  // namespace eagerpipe
