#include "controller/partition_repair.h"

#include <algorithm>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "base/hash.h"
#include "controller/copy_comparison.h"
#include "controller/holder_changes.h"
#include "controller/standby_planner.h"
#include "replication/branch_rank.h"
#include "routing/epoch.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

/// Two backfill targets with the same entries differ by less, and must not replace each other in turn.
constexpr double kMinSpaceGain = 0.05;

void move_to_front(PartitionInfo& partition, size_t holder_index) {
  const auto holder = partition.holders.begin() + holder_index;
  std::rotate(partition.holders.begin(), holder, holder + 1);
}

bool has_two_complete_copies(const std::vector<NodeInfo>& nodes, const PartitionInfo& partition) {
  return partition.state == PartitionState::kActive &&
         std::ranges::count_if(partition.holders, [&](const Holder& holder) {
           const NodeInfo& node = nodes[holder.shard.node];
           return is_complete(holder) && node.is_running() && node.incarnation == holder.incarnation;
         }) >= 2;
}

void require_verification(std::span<Holder> holders) {
  for (Holder& holder : holders) {
    holder.state = is_complete(holder) ? HolderState::kUnverified : holder.state;
  }
}

/// The winner changes places with the primary that it has replaced, so nothing is copied if that one returns.
void adopt_election(PartitionInfo& partition, ShardId winner, ShardId complete_backup) {
  for (Holders* holders : {&partition.holders, &partition.standbys}) {
    if (auto* holder = std::ranges::find(*holders, winner, &Holder::shard); holder != holders->end()) {
      std::swap(*holder, partition.holders[0]);
      holder->state = holders == &partition.standbys ? HolderState::kBackfilling : holder->state;
      break;
    }
  }
  require_verification(partition.holders);
  partition.holders[0].state = HolderState::kComplete;
  if (auto* standby = std::ranges::find(partition.standbys, complete_backup, &Holder::shard);
      standby != partition.standbys.end()) {
    std::swap(*standby, partition.holders[1]);
  }
  if (partition.holders[1].shard == complete_backup) {
    partition.holders[1].state = HolderState::kComplete;
  }
}

/// A copy of `copy_epoch` has committed entries that the holders lack. They may have used those indexes again, so no
/// copy can win a comparison: only a recovery, which merges them all and tells the readers, continues the partition.
PartitionInfo declare_contradicted(PartitionInfo partition, uint32_t copy_epoch) {
  partition.state = PartitionState::kLost;
  partition.epoch = std::max(partition.epoch, copy_epoch);
  partition.min_copy_epoch = get_next_epoch(partition.epoch);
  for (Holder& holder : partition.holders) {
    holder.state = HolderState::kBackfilling;
  }
  return partition;
}

/// `winner` is the position of holders[0]. A branch that no second holder has had continues, so that a series of
/// restarts cannot push the last replicated one out of the path.
void start_branch(PartitionInfo& partition, const CopyPosition& winner) {
  const BranchPath& path = winner.branches;
  if (path.size() > 1 && !is_branch_replicated(path.back(), winner.committed_index, partition)) {
    partition.parent_branch_id = path[path.size() - 2].id;
    partition.branch_id = path.back().id;
    return;
  }
  // An incarnation is random, and no backup contains a running one.
  const Holder& primary = partition.holders[0];
  partition.parent_branch_id = path.empty() ? 0 : path.back().id;
  partition.branch_id = compute_crc32c(encode(primary.shard, primary.incarnation, partition.epoch)) | 1U;
}

/// The index offset with which the partition's history continues at the wall time.
uint64_t get_clock_offset(const PartitionInfo& partition, const RoleView& view) {
  return view.index_offset - std::min(view.index_offset, partition.history << kHistoryIndexShift);
}

/// Its indexes follow the clock if that has advanced, so that a restored backup, which knows nothing of this history,
/// continues above them. Otherwise they rise by the whole range of a history.
void start_history(PartitionInfo& partition, const RoleView& view) {
  const bool has_clock_advanced = get_clock_offset(partition, view) > partition.index_offset;
  ++partition.history;
  partition.history_offset = partition.index_offset =
      has_clock_advanced ? get_clock_offset(partition, view) : partition.index_offset;
}

/// One pass over one role's partitions.
class Repair {
 public:
  Repair(const RoleView& view, std::vector<PartitionInfo>& partitions) : view_(view), partitions_(partitions) {
    view.visit_reports([this](ShardId shard, const LogReport& report) { index_report(shard, report); });
  }

  bool repair_all() {
    for (size_t id = 0; id < partitions_.size(); ++id) {
      if (const auto epoch = contradicting_epochs_.find(id); epoch != contradicting_epochs_.end()) {
        replace(id, declare_contradicted(partitions_[id], epoch->second));
      } else if (needs_repair(id) && !is_repair_deferred(id)) {
        replace(id, repair(id));
      }
    }
    return is_changed_;
  }

  std::vector<AcceptedLoss> accept_losses() {
    const auto is_running = [this](ShardId shard) { return view_.nodes[shard.node].is_running(); };
    std::vector<AcceptedLoss> losses;
    for (size_t id = 0; id < partitions_.size(); ++id) {
      PartitionInfo partition = partitions_[id];
      if (partition.epoch > 0 && partition.state != PartitionState::kActive &&
          (std::ranges::any_of(partition.list_copies(), is_running) || get_layout().choose_primary())) {
        losses.push_back({static_cast<PartitionId>(id), describe_loss(view_, list_reported_copies(id))});
        partition.state = PartitionState::kWaiting;
        partition.is_restoring = partition.is_giving_up_entries() && is_running(partition.holders[0].shard);
        partition.is_loss_accepted = true;
        replace(id, std::move(partition));
      }
    }
    return losses;
  }

  bool withdraw_losses() {
    for (size_t id = 0; id < partitions_.size(); ++id) {
      if (partitions_[id].is_loss_accepted && !partitions_[id].is_restoring) {
        PartitionInfo partition = partitions_[id];
        partition.is_loss_accepted = false;
        replace(id, std::move(partition));
      }
    }
    return is_changed_;
  }

 private:
  using CopyKey = std::pair<PartitionId, ShardId>;

  bool is_current(PartitionId id, uint32_t term) const {
    return id < partitions_.size() && is_term_of_epoch(term, partitions_[id].epoch);
  }

  void index_report(ShardId reporter, const LogReport& report) {
    for (const CopyPosition& position : report.positions) {
      if (position.partition < partitions_.size() && partitions_[position.partition].epoch == position.map_epoch) {
        positions_[{position.partition, reporter}] = &position;
        record_copy(reporter, position);
        if (position.contradicts_map) {
          uint32_t& epoch = contradicting_epochs_[position.partition];
          epoch = std::max(epoch, position.epoch);
        }
      }
    }
    for (const auto& [id, term] : report.corrupt_copies) {
      if (is_current(id, term)) {
        corrupt_copies_.insert({id, reporter});
      }
    }
    for (const LeadershipChange& change : report.leadership_changes) {
      const PartitionId id = change.partition;
      if (is_current(id, change.term) && partitions_[id].find_holder(reporter) != nullptr &&
          change.term > election_winners_[id].second.term) {
        election_winners_[id] = {reporter, change};
      }
    }
    const auto is_from_primary = [&](PartitionId id, uint32_t term) {
      return is_current(id, term) && partitions_[id].get_primary() == reporter;
    };
    for (const auto& [id, term] : report.blocked_elections) {
      if (is_from_primary(id, term)) {
        blocked_elections_.insert(id);
      }
    }
    for (const auto& [id, term] : report.blocked_backfills) {
      if (is_from_primary(id, term)) {
        blocked_backfills_.insert({id, partitions_[id].holders.back().shard});
      }
    }
    for (const SynchronizedFollower& follower : report.synchronized_followers) {
      if (is_from_primary(follower.partition, follower.term) && !may_wait(partitions_[follower.partition])) {
        record_synchronized_follower(follower);
      }
    }
  }

  /// The end of a move for load restores no copy, and no drain waits for it.
  bool may_wait(const PartitionInfo& partition) const {
    return !view_.is_planning_round && partition.min_copy_epoch > 0 &&
           has_two_complete_copies(view_.nodes, partition) &&
           std::ranges::all_of(partition.list_copies(),
                               [this](ShardId shard) { return view_.is_eligible(shard.node); });
  }

  void record_synchronized_follower(const SynchronizedFollower& follower) {
    PartitionInfo& partition = partitions_[follower.partition];
    auto* const holder = std::ranges::find(partition.holders, follower.shard, &Holder::shard);
    if (holder == partition.holders.end()) {
      return;
    }
    if (!is_complete(*holder) || (partition.min_copy_epoch == 0 && follower.is_primary_durable)) {
      holder->state = HolderState::kComplete;
      partition.min_copy_epoch = follower.is_primary_durable ? follower.term : partition.min_copy_epoch;
      is_changed_ = true;
    }
    if (follower.is_primary_durable && view_.is_live(*holder) && view_.is_live(partition.holders[0])) {
      replicated_partitions_.insert(follower.partition);
    }
  }

  void record_copy(ShardId shard, const CopyPosition& position) {
    PartitionInfo& partition = partitions_[position.partition];
    const auto retired = std::ranges::find(partition.retired_holders, shard, &RetiredHolder::shard);
    if (retired != partition.retired_holders.end()) {
      if (position.state == CopyState::kEmpty && retired->incarnation != view_.nodes[shard.node].incarnation) {
        is_changed_ |= !std::exchange(retired->is_erased, true);
      }
    } else if (partition.epoch > 0 && (partition.state != PartitionState::kActive || position.contradicts_map) &&
               !partition.lists_copy(shard)) {
      // A node that was down when it was unlisted still has its copy.
      partition.retired_holders.push_back({shard});
      is_changed_ = true;
    }
  }

  bool is_corrupt(PartitionId id, const Holder& holder) const {
    return !corrupt_copies_.empty() && is_complete(holder) && corrupt_copies_.contains({id, holder.shard});
  }

  std::vector<ReportedCopy> list_reported_copies(PartitionId id) const {
    std::vector<ReportedCopy> copies;
    for (const ShardId shard : partitions_[id].list_copies()) {
      // A node has fewer shards than before only if it has lost its disk. Its other shards do not know the partition.
      static const CopyPosition kEmptyPosition;
      const NodeInfo& node = view_.nodes[shard.node];
      const auto position = positions_.find({id, shard});
      copies.push_back({shard, position != positions_.end() ? position->second : nullptr});
      if (node.is_running() && shard.index >= node.shards.size()) {
        copies.back().position = &kEmptyPosition;
      }
    }
    return copies;
  }

  /// Such a backfill may never end, and every partition of that shard refuses data meanwhile.
  bool is_backfill_target_full(PartitionId id, const Holders& holders) const {
    // A planned move starts below kMaxTargetUsedFraction, so it needs a higher limit to be cancelled at. A large entry
    // can block it below that limit.
    return holders.size() > 1 && !was_complete(holders.back()) &&
           (view_.get_report(holders.back().shard).used_fraction >= (holders.size() > 2 ? 1 : kMaxTargetUsedFraction) ||
            blocked_backfills_.contains({id, holders.back().shard}));
  }

  bool is_adoption_due(PartitionId id) const {
    const auto winner = election_winners_.find(id);
    return winner != election_winners_.end() && (view_.adopts_planned_changes || !winner->second.second.is_planned);
  }

  bool needs_repair(PartitionId id) const {
    const PartitionInfo& partition = partitions_[id];
    const auto is_intact = [&](const Holder& holder) {
      return view_.can_follow(holder, partition.holders[0]) && !is_corrupt(id, holder);
    };
    return partition.epoch > 0 &&
           (partition.state != PartitionState::kActive || !std::ranges::all_of(partition.holders, is_intact) ||
            (is_moving(partition) && is_complete(partition.holders.back())) ||
            is_backfill_target_full(id, partition.holders) || standby_planner_.needs_update(partition) ||
            is_adoption_due(id) || blocked_elections_.contains(id) ||
            (!partition.retired_holders.empty() && replicated_partitions_.contains(id)));
  }

  /// Two of three holders elect a primary and commit by themselves. A new epoch and a backfill would only take the
  /// capacity with which their streams recover.
  bool is_repair_deferred(PartitionId id) const {
    const PartitionInfo& partition = partitions_[id];
    if (hash_to_unit_interval(id, 0) <= view_.due_repair_fraction || partition.state != PartitionState::kActive ||
        partition.standbys.empty() || !partition.retired_holders.empty() || !partition.has_complete_backup() ||
        blocked_elections_.contains(id)) {
      return false;
    }
    const auto holders = partition.list_holders();
    const auto is_down = [this](const Holder& holder) { return !view_.nodes[holder.shard.node].is_running(); };
    return std::ranges::count_if(holders, is_down) == 1 && std::ranges::all_of(holders, [&](const Holder& holder) {
             return is_down(holder) || (view_.can_follow(holder, holders[0]) && !is_corrupt(id, holder));
           });
  }

  PartitionInfo repair(PartitionId id) {
    load_ = view_.load->get_expected(id);
    PartitionInfo partition = partitions_[id];
    if (const auto winner = election_winners_.find(id); winner != election_winners_.end()) {
      adopt_election(partition, winner->second.first, winner->second.second.complete_backup);
    } else if (blocked_elections_.contains(id)) {
      require_verification(partition.holders);
    }
    const std::optional<size_t> survivor = find_survivor(id, partition);
    if (survivor && !view_.observations[partition.holders[*survivor].shard.node].is_confirmed) {
      return partitions_[id];
    }
    // A standby may have had the second copy of some payloads.
    const bool has_lost_standby =
        !std::ranges::all_of(partition.standbys, [this](const Holder& standby) { return view_.is_healthy(standby); });
    for (Holder& standby : partition.standbys) {
      adopt_restart(standby);
    }
    for (Holder& holder : partition.holders) {
      if (is_corrupt(id, holder)) {
        holder.state = survivor ? HolderState::kBackfilling : HolderState::kUnverified;
      }
      adopt_restart(holder);
    }
    if (survivor) {
      activate(id, partition, *survivor);
      if (has_lost_standby) {
        require_verification(std::span(partition.holders).subspan(1));
      }
    } else if (partition.state == PartitionState::kActive) {
      partition.state = PartitionState::kWaiting;
      if (!view_.committed_indexes.empty()) {
        partition.min_last_index = std::max(partition.min_last_index, view_.committed_indexes[id]);
      }
    } else if (partition.list_holders() == partitions_[id].list_holders()) {
      apply_verdict(id, partition);
    }
    return partition;
  }

  /// The first live holder that is complete, healthy if possible. It may still lack what has committed through a
  /// standby, which it fetches in its election. So none counts once a recovery has begun to give entries up.
  std::optional<size_t> find_survivor(PartitionId id, const PartitionInfo& partition) const {
    const Holders& holders = partition.holders;
    std::optional<size_t> survivor;
    for (size_t index = 0; index < holders.size() && !partition.is_giving_up_entries(); ++index) {
      const Holder& holder = holders[index];
      if (is_complete(holder) && view_.is_live(holder) && !is_corrupt(id, holder) &&
          (!survivor || (view_.is_healthy(holder) && !view_.is_healthy(holders[*survivor])))) {
        survivor = index;
      }
    }
    return survivor && can_find_quorum(partition, *survivor) ? survivor : std::nullopt;
  }

  /// Whether enough listed processes run for the holder at `index` to lead in a new epoch (replication/election.h).
  bool can_find_quorum(const PartitionInfo& partition, size_t index) const {
    std::set<NodeId> missing_nodes;
    size_t live_count = 0;
    for (const Holder& holder : partition.list_holders()) {
      view_.is_live(holder) ? void(++live_count) : void(missing_nodes.insert(holder.shard.node));
    }
    for (const RetiredHolder& retired : partition.retired_holders) {
      if (retired.last_term != 0 && !view_.is_live({retired.shard, retired.incarnation})) {
        missing_nodes.insert(retired.shard.node);
      }
    }
    const bool is_incumbent = partition.state == PartitionState::kActive && index == 0;
    return missing_nodes.size() <= 1 ||
           (is_incumbent && (live_count > 1 || (partition.is_appointed && !permits_election(partition))));
  }

  void adopt_restart(Holder& holder) const {
    const NodeInfo& node = view_.nodes[holder.shard.node];
    if (node.is_running() && node.incarnation != holder.incarnation) {
      holder.incarnation = node.incarnation;
      holder.state = was_complete(holder) ? HolderState::kUnverified : HolderState::kBackfilling;
      // A node has fewer shards than before only if it has lost its disk. The new shard has never been complete, so a
      // comparison judges the retired one.
      if (holder.shard.index >= node.shards.size()) {
        holder.shard.index %= node.shards.size();
        holder.state = HolderState::kBackfilling;
      }
    }
  }

  void activate(PartitionId id, PartitionInfo& partition, size_t primary_index) {
    move_to_front(partition, primary_index);
    partition.state = PartitionState::kActive;
    if (partition.is_giving_up_entries()) {
      partition.history_epoch = partition.min_copy_epoch = partition.epoch;
      partition.min_last_index = 0;
    }
    partition.is_restoring = partition.is_loss_accepted = false;
    replace_followers(id, partition);
    if (standby_planner_.needs_update(partition)) {
      standby_planner_.update_standbys(partition, get_layout());
    }
  }

  /// A failed follower stays if nothing can replace it; no entry commits without it then.
  void replace_followers(PartitionId id, PartitionInfo& partition) {
    Holders holders = {partition.holders.front()};
    for (const Holder& holder : std::span(partition.holders).subspan(1)) {
      if (view_.can_follow(holder, holders[0])) {
        holders.push_back(holder);
      }
    }
    if (holders.size() > 2 && is_complete(holders.back())) {
      holders.erase(holders.begin() + 1);
    }
    if (is_backfill_target_full(id, holders)) {
      replace_full_target(id, partition, holders);
    }
    if (holders.size() == 1) {
      add_backup(holders);
    }
    if (holders.size() > 1) {
      partition.holders = std::move(holders);
    }
  }

  /// Cancels a move that can wait, or returns to a retired holder, which has most of the entries already. Any other
  /// shard starts from nothing, so it replaces only a target that refuses data, and only if the whole copy fits.
  void replace_full_target(PartitionId id, const PartitionInfo& partition, Holders& holders) {
    if (holders.size() > 2 && view_.is_eligible(holders[1].shard.node)) {
      holders.pop_back();
      return;
    }
    for (const RetiredHolder& retired : partition.retired_holders) {
      const ShardId shard = retired.shard;
      if (view_.is_eligible(shard.node) && !view_.is_pair_stalled(holders[0].shard.node, shard.node) &&
          shard.index < view_.nodes[shard.node].shards.size() &&
          view_.get_report(shard).used_fraction <
              std::min(view_.get_report(holders.back().shard).used_fraction - kMinSpaceGain, kMaxBackfillFraction) &&
          std::ranges::none_of(
              holders, [&](const Holder& holder) { return view_.is_same_host(holder.shard.node, shard.node); })) {
        holders.back() = view_.make_holder(shard, HolderState::kBackfilling);
        return;
      }
    }
    if (const auto size = blocked_sizes_.find(id);
        size != blocked_sizes_.end() && view_.get_report(holders.back().shard).used_fraction >= 1) {
      const auto has_room = [&](ShardId shard) {
        return view_.predict_used_fraction(shard, added_bytes_[shard] + size->second) < 1;
      };
      if (const std::optional<ShardId> shard = choose_backup(holders, has_room)) {
        holders.back() = view_.make_holder(*shard, HolderState::kBackfilling);
        added_bytes_[*shard] += size->second;
      }
    }
  }

  /// The layout does not know `holders` yet.
  std::optional<ShardId> choose_backup(const Holders& holders, absl::FunctionRef<bool(ShardId)> is_allowed) {
    const PartitionInfo without_backup{.holders = holders};
    get_layout().add(without_backup, load_);
    const std::optional<ShardId> shard = get_layout().choose_backup(holders, is_allowed);
    get_layout().remove(without_backup, load_);
    return shard;
  }

  void add_backup(Holders& holders) {
    if (const std::optional<ShardId> shard = choose_backup(holders, [](ShardId /*shard*/) { return true; })) {
      holders.push_back(view_.make_holder(*shard, HolderState::kBackfilling));
    }
  }

  /// For a partition that is not active and has no survivor. One that is lost stays so until it is active.
  void apply_verdict(PartitionId id, PartitionInfo& partition) {
    using enum CopyVerdict::Action;
    std::vector<ReportedCopy> copies = list_reported_copies(id);
    hide_abandoned_copies(partition, copies);
    const auto [action, shard] = compare_copies(view_, partition, copies);
    if (action == kDeclareLost) {
      partition.state = PartitionState::kLost;
    } else if (action == kRestore && (shard.is_valid() || !partition.is_restoring)) {
      // A restorer that has failed had the entries that the operator meant to keep, so no empty shard replaces it.
      if (const std::optional<ShardId> restorer = shard.is_valid() ? shard : get_layout().choose_primary()) {
        move_to_front(partition, find_or_add_holder(partition, *restorer));
        if (partition.is_loss_accepted && !partition.is_restoring) {
          start_history(partition, view_);
        }
        partition.is_restoring = true;
      }
    } else if (action == kActivate) {
      const size_t winner = find_or_add_holder(partition, shard);
      const CopyPosition& winner_position = *std::ranges::find(copies, shard, &ReportedCopy::shard)->position;
      for (Holder& holder : partition.holders) {
        const CopyPosition* position = std::ranges::find(copies, holder.shard, &ReportedCopy::shard)->position;
        const bool may_be_complete = was_complete(holder) && !partition.is_giving_up_entries() && position != nullptr &&
                                     position->state == CopyState::kUsable && !position->lacks_payloads &&
                                     position->last_index >= winner_position.committed_index;
        holder.state = may_be_complete ? HolderState::kUnverified : HolderState::kBackfilling;
      }
      for (const auto& [copy_shard, position] : copies) {
        if (position != nullptr && position->epoch >= partition.history_epoch) {
          partition.min_last_index =
              std::max(partition.min_last_index, std::min(position->committed_index, winner_position.last_index));
        }
      }
      partition.holders[winner].state = HolderState::kComplete;
      partition.index_offset = std::max(partition.index_offset, get_clock_offset(partition, view_));
      move_to_front(partition, winner);
      start_branch(partition, winner_position);
      partition.is_appointed = true;
      activate(id, partition, 0);
    }
  }

  /// A shard that is no full holder replaces the one on its host, or else the last one.
  size_t find_or_add_holder(PartitionInfo& partition, ShardId shard) const {
    Holders& holders = partition.holders;
    const auto holder = std::find_if(holders.begin(), holders.end() - 1, [&](const Holder& other) {
      return view_.is_same_host(other.shard.node, shard.node);
    });
    if (holder->shard != shard) {
      *holder = view_.make_holder(shard, HolderState::kBackfilling);
    }
    return holder - holders.begin();
  }

  void replace(PartitionId id, PartitionInfo partition) {
    PartitionInfo& current = partitions_[id];
    finish_holder_change(current, partition);
    if (current.history_epoch != partition.history_epoch) {
      partition.retired_holders.clear();
    } else if (replicated_partitions_.contains(id) && has_two_complete_copies(view_.nodes, partition)) {
      // The report says nothing about those that this change retires.
      std::erase_if(partition.retired_holders,
                    [&](const RetiredHolder& retired) { return retired.last_term < current.epoch; });
    }
    if (partition == current) {
      return;
    }
    check_copies_retained(view_.nodes, current, partition);
    if (layout_) {
      layout_->remove(current, view_.load->get_expected(id));
      layout_->add(partition, view_.load->get_expected(id));
    }
    current = std::move(partition);
    is_changed_ = true;
  }

  /// Most passes need none.
  Layout& get_layout() { return layout_ ? *layout_ : layout_.emplace(view_, partitions_); }

  const RoleView& view_;
  std::vector<PartitionInfo>& partitions_;
  absl::flat_hash_map<CopyKey, const CopyPosition*> positions_;
  /// The highest epoch among the copies that contradict the map.
  std::map<PartitionId, uint32_t> contradicting_epochs_;
  absl::flat_hash_set<CopyKey> corrupt_copies_;
  absl::flat_hash_set<CopyKey> blocked_backfills_;
  /// The primary of the highest reported term, if the map does not show it or its backup.
  absl::flat_hash_map<PartitionId, std::pair<ShardId, LeadershipChange>> election_winners_;
  absl::flat_hash_set<PartitionId> blocked_elections_;
  /// Those whose primary reports that two running holders have every payload of earlier epochs.
  absl::flat_hash_set<PartitionId> replicated_partitions_;
  const StandbyPlanner standby_planner_{view_};
  const std::map<PartitionId, int64_t> blocked_sizes_ = view_.collect_blocked_sizes();
  /// Of the copies that this pass has assigned in place of full targets.
  std::map<ShardId, int64_t> added_bytes_;
  std::optional<Layout> layout_;
  /// Of the partition that is being repaired.
  double load_ = 1;
  bool is_changed_ = false;
};

/// Returns every partition once, in the order in which they are dealt over `shard_count` shards. Neighboring shards get
/// neighboring partitions, in ingress and in the sink alike. Routes also stay among neighbors (NodeSelector), so the
/// number of a shard's links does not grow with the cluster.
std::vector<PartitionId> list_in_assignment_order(size_t partition_count, size_t shard_count) {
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
  if (std::ranges::all_of(shards, [&](ShardId shard) { return view.is_same_host(shard.node, shards[0].node); })) {
    return false;
  }
  const std::vector<PartitionId> ids = list_in_assignment_order(partitions.size(), shards.size());
  for (size_t turn = 0; turn < ids.size(); ++turn) {
    partitions[ids[turn]] = {.epoch = get_next_epoch(0),
                             .state = PartitionState::kActive,
                             .holders = {view.make_holder(shards[turn % shards.size()], HolderState::kComplete)},
                             .min_copy_epoch = 0,
                             .index_offset = view.index_offset,
                             .history_offset = view.index_offset,
                             .is_appointed = true};
    layout.add(partitions[ids[turn]], 1);
  }
  const StandbyPlanner standby_planner(view);
  for (const PartitionId id : ids) {
    PartitionInfo& partition = partitions[id];
    const ShardId backup = layout.choose_backup(partition.holders).value();
    layout.remove(partition, 1);
    partition.holders.push_back(view.make_holder(backup, HolderState::kComplete));
    standby_planner.update_standbys(partition, layout);
    layout.add(partition, 1);
  }
  return true;
}

bool repair_partitions(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  return Repair(view, partitions).repair_all();
}

void update_committed_indexes(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                              std::vector<uint64_t>& indexes) {
  indexes.resize(partitions.size());
  view.visit_reports([&](ShardId reporter, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      if (load.partition < partitions.size() && partitions[load.partition].get_primary() == reporter) {
        indexes[load.partition] = std::max(indexes[load.partition], load.committed_index);
      }
    }
  });
  for (size_t id = 0; id < partitions.size(); ++id) {
    indexes[id] = partitions[id].is_loss_accepted ? 0 : indexes[id];
  }
}

std::vector<AcceptedLoss> accept_partition_losses(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  return Repair(view, partitions).accept_losses();
}

bool withdraw_partition_losses(const RoleView& view, std::vector<PartitionInfo>& partitions) {
  return Repair(view, partitions).withdraw_losses();
}

void check_copies_retained(const std::vector<NodeInfo>& nodes, const PartitionInfo& before,
                           const PartitionInfo& after) {
  EAGERPIPE_CHECK(std::ranges::all_of(before.list_copies(), [&](ShardId shard) { return after.lists_copy(shard); }) ||
                  has_two_complete_copies(nodes, after) || before.history_epoch != after.history_epoch);
}

}  // namespace eagerpipe
