#include "controller/copy_comparison.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "replication/branch_rank.h"
#include "storage/log_space.h"

namespace eagerpipe {
namespace {

using enum CopyVerdict::Action;

bool has_disk_error(const RoleView& view, const ReportedCopy& copy) {
  return !std::ranges::all_of(view.observations[copy.shard.node].reports, &std::string::empty, &LogReport::disk_error);
}

/// A running node reports soon, even if its disk fails.
bool is_report_due(const RoleView& view, const ReportedCopy& copy) {
  return copy.position == nullptr && view.nodes[copy.shard.node].is_running();
}

bool is_restorer(const PartitionInfo& partition, ShardId shard) {
  return partition.is_restoring && partition.holders[0].shard == shard;
}

bool lacks_live_payloads(const CopyPosition& position) {
  return position.corrupt_entry_count > 0 || position.lacks_payloads;
}

bool can_lead(const CopyPosition& position) {
  return position.state == CopyState::kUsable && !position.lacks_payloads;
}

/// An empty copy adds no entry, but its offer can show that an entry without a payload was never committed.
bool has_merged_all(const ReportedCopy& base, std::span<const ReportedCopy> copies) {
  return std::ranges::all_of(copies, [&](const ReportedCopy& copy) {
    return &copy == &base || copy.position == nullptr ||
           (copy.position->state == CopyState::kEmpty && !lacks_live_payloads(*base.position)) ||
           std::ranges::count(base.position->merged_sources, copy.shard) > 0;
  });
}

/// The reported copy with the latest history. Among equals it is one that can lead, then a usable one, then one whose
/// disk works, and then the one that already restores.
const ReportedCopy* find_latest_copy(const RoleView& view, const PartitionInfo& partition,
                                     std::span<const ReportedCopy> copies, bool includes_damaged_copies) {
  const auto get_rank = [&](const ReportedCopy& copy) {
    return std::tuple(copy.position->epoch, copy.position->last_index, can_lead(*copy.position),
                      copy.position->state == CopyState::kUsable, !has_disk_error(view, copy),
                      is_restorer(partition, copy.shard), copy.position->intact_entry_count);
  };
  const ReportedCopy* latest = nullptr;
  for (const ReportedCopy& copy : copies) {
    if (copy.position != nullptr && (includes_damaged_copies || copy.position->state != CopyState::kDamaged) &&
        (latest == nullptr || get_rank(copy) > get_rank(*latest))) {
      latest = &copy;
    }
  }
  return latest;
}

/// The nodes that may have acknowledged an entry that the latest copy lacks, by why their reports prove nothing.
struct Doubts {
  std::set<NodeId> silent_nodes;
  /// Their logs are wiped or damaged.
  std::set<NodeId> erased_nodes;
  /// Their disks may be old.
  std::set<NodeId> restarted_nodes;
};

/// A copy of `latest_term` has all that was committed before that term, so only later holders matter.
Doubts collect_doubts(const RoleView& view, const PartitionInfo& partition, std::span<const ReportedCopy> copies,
                      uint32_t latest_term) {
  Doubts doubts;
  for (const auto& [shard, position] : copies) {
    const auto retired = std::ranges::find(partition.retired_holders, shard, &RetiredHolder::shard);
    const bool was_holder = retired != partition.retired_holders.end() && retired->last_term >= latest_term;
    if (partition.find_holder(shard) == nullptr && !was_holder) {
      continue;
    }
    // A node that has reported a wiped log may return with its real disk. A holder that is not retired has run since
    // `latest_term` or its listing, so even a damaged copy has the last term in which it acknowledged an entry.
    if (position == nullptr) {
      doubts.silent_nodes.insert(shard.node);
    } else if ((position->state == CopyState::kDamaged && (was_holder || position->epoch >= latest_term)) ||
               (was_holder && retired->is_erased && position->state != CopyState::kUsable) ||
               shard.index >= view.nodes[shard.node].shards.size()) {
      doubts.erased_nodes.insert(shard.node);
    } else if (was_holder && retired->incarnation != view.nodes[shard.node].incarnation) {
      doubts.restarted_nodes.insert(shard.node);
    }
  }
  return doubts;
}

/// A gapless copy that lacks only the end of the latest copy's tail, or a few corrupt payloads, may fetch far less than
/// that copy would. The one that already restores continues, and otherwise the one that lacks the fewest is chosen.
const ReportedCopy& choose_base(const RoleView& view, const PartitionInfo& partition, const ReportedCopy& latest,
                                std::span<const ReportedCopy> copies, uint64_t committed_index) {
  if (can_lead(*latest.position)) {
    return latest;
  }
  const auto get_cost = [&](const ReportedCopy& copy) {
    return std::pair(!is_restorer(partition, copy.shard),
                     copy.position->absent_entry_count + copy.position->corrupt_entry_count);
  };
  const auto is_gapless = [](const CopyPosition& position) {
    return position.state == CopyState::kUsable || (position.corrupt_entry_count > 0 && position.gap.is_empty());
  };
  const ReportedCopy* base = nullptr;
  for (const ReportedCopy& copy : copies) {
    if (copy.position != nullptr && is_gapless(*copy.position) && !has_disk_error(view, copy) &&
        copy.position->epoch == latest.position->epoch &&
        copy.position->last_index >= std::max(committed_index, latest.position->gap.last_index) &&
        (base == nullptr || get_cost(copy) < get_cost(*base))) {
      base = &copy;
    }
  }
  return base != nullptr ? *base : latest;
}

/// If `base` may lack the space for its gap, returns an earlier copy that covers the gap and has the space for all of
/// `base`. That one adopts the history of `base` when it restores, and is then the latest copy itself.
const ReportedCopy* find_prefix_with_room(const RoleView& view, const PartitionInfo& partition,
                                          std::span<const ReportedCopy> copies, const ReportedCopy& base) {
  const auto has_room = [&](const ReportedCopy& target, const ReportedCopy& source) {
    const uint64_t added_bytes = source.position->used_bytes - source.position->prefix_bytes;
    return !has_disk_error(view, target) &&
           view.predict_used_fraction(target.shard, static_cast<int64_t>(added_bytes)) <= kMaxBackfillFraction;
  };
  const IndexGap& gap = base.position->gap;
  const auto prefix = std::ranges::find_if(copies, [&](const ReportedCopy& copy) {
    return copy.position != nullptr && can_lead(*copy.position) &&
           copy.position->epoch >= std::max(partition.history_epoch, gap.last_epoch) &&
           copy.position->last_index >= gap.last_index && has_room(copy, base) && !has_room(base, copy);
  });
  return gap.is_empty() || prefix == copies.end() ? nullptr : &*prefix;
}

/// If `latest` is a standby's copy that may lack the space for its payloads, returns the copy of the same term that
/// stores the most. That one fetches the rest from `latest`. It continues once it restores, whatever it has fetched.
const ReportedCopy& choose_recovery_base(const RoleView& view, const PartitionInfo& partition,
                                         const ReportedCopy& latest, std::span<const ReportedCopy> copies) {
  const ReportedCopy* base = &latest;
  for (const ReportedCopy& copy : copies) {
    if (!latest.position->lacks_payloads || copy.position == nullptr || has_disk_error(view, copy) ||
        copy.position->epoch != latest.position->epoch || copy.position->used_bytes <= latest.position->used_bytes) {
      continue;
    }
    if (is_restorer(partition, copy.shard)) {
      return copy;
    }
    base = copy.position->used_bytes > base->position->used_bytes ? &copy : base;
  }
  const auto added_bytes = static_cast<int64_t>(base->position->used_bytes - latest.position->used_bytes);
  return view.predict_used_fraction(latest.shard, added_bytes) <= kMaxBackfillFraction ? latest : *base;
}

CopyVerdict compare_accepting_loss(const RoleView& view, const PartitionInfo& partition,
                                   std::span<const ReportedCopy> copies) {
  const ReportedCopy* latest = find_latest_copy(view, partition, copies, true);
  if (latest == nullptr) {
    return {kRestore};
  }
  // The restorer takes the partition's epoch when it has given up what is lost.
  if (latest->position->epoch == partition.epoch && can_lead(*latest->position)) {
    return {kActivate, latest->shard};
  }
  return {kRestore, choose_recovery_base(view, partition, *latest, copies).shard};
}

CopyVerdict compare_without_loss(const RoleView& view, const PartitionInfo& partition,
                                 std::span<const ReportedCopy> copies) {
  const ReportedCopy* latest = find_latest_copy(view, partition, copies, false);
  uint64_t committed_index = partition.min_last_index;
  for (const auto& [shard, position] : copies) {
    if (position != nullptr && position->epoch >= partition.history_epoch) {
      committed_index = std::max(committed_index, position->committed_index);
    }
  }
  // An entry commits on two nodes, and at most one of them fails. A silent node may be that one; a disk that has been
  // restarted may be too.
  const auto [silent_nodes, erased_nodes, restarted_nodes] =
      collect_doubts(view, partition, copies, latest != nullptr ? latest->position->epoch : 0);
  if (!silent_nodes.empty() && silent_nodes.size() + erased_nodes.size() + restarted_nodes.size() > 1) {
    return {kWait};
  }
  const CopyVerdict failure{std::ranges::count(copies, nullptr, &ReportedCopy::position) > 0 ? kWait : kDeclareLost};
  if (latest == nullptr || latest->position->epoch < partition.min_copy_epoch ||
      latest->position->last_index < committed_index || erased_nodes.size() > 1) {
    return failure;
  }
  const ReportedCopy& base = choose_base(view, partition, *latest, copies, committed_index);
  const bool has_holes = !base.position->gap.is_empty() || lacks_live_payloads(*base.position);
  if (!has_holes && &base == latest) {
    return {kActivate, base.shard};
  }
  if (!is_restorer(partition, base.shard) || !has_merged_all(base, copies)) {
    const ReportedCopy* prefix = find_prefix_with_room(view, partition, copies, base);
    return {kRestore, prefix != nullptr ? prefix->shard : base.shard};
  }
  return has_holes ? failure : CopyVerdict{kActivate, base.shard};
}

void hide_copy(ReportedCopy& copy) {
  static const CopyPosition kUnknownPosition{.state = CopyState::kUnknown};
  static const CopyPosition kDamagedPosition{.state = CopyState::kDamaged};
  copy.position = copy.position->state == CopyState::kDamaged ? &kDamagedPosition : &kUnknownPosition;
}

/// The map makes every branch, so a later one than the map's shows that the map was restored. If only one copy has it,
/// and a complete holder does not, that holder was restored too: the copy is the one that missed the restore.
void hide_copy_beyond_map(const PartitionInfo& partition, std::span<ReportedCopy> copies) {
  const auto get_branch = [](const ReportedCopy& copy) {
    return copy.position == nullptr || copy.position->branches.empty() ? Branch{} : copy.position->branches.back();
  };
  const auto current = std::ranges::find_if(copies, [&](const ReportedCopy& copy) {
    const auto holder = std::ranges::find(partition.holders, copy.shard, &Holder::shard);
    return holder != partition.holders.end() && was_complete(*holder) && copy.position != nullptr &&
           copy.position->state == CopyState::kUsable && copy.position->epoch >= partition.min_copy_epoch &&
           get_branch(copy).id == partition.branch_id;
  });
  const auto is_later = [&](const ReportedCopy& copy) { return get_branch(copy).epoch > get_branch(*current).epoch; };
  if (current != copies.end() && std::ranges::count_if(copies, is_later) == 1) {
    hide_copy(*std::ranges::find_if(copies, is_later));
  }
}

}  // namespace

void hide_abandoned_copies(const PartitionInfo& partition, std::span<ReportedCopy> copies) {
  const auto get_rank = [&](const ReportedCopy& copy) {
    return copy.position != nullptr ? get_branch_rank(*copy.position, partition) : -1;
  };
  const ReportedCopy current = std::ranges::max(copies, {}, get_rank);
  // A restorer that has given up entries has the partition's epoch without a branch, and so can look abandoned. A copy
  // that has only its path would never replace it.
  const auto is_irreplaceable_restorer = [&](const ReportedCopy& copy) {
    return partition.is_giving_up_entries() && is_restorer(partition, copy.shard) &&
           copy.position->epoch == partition.epoch && current.position->epoch == 0 && current.position->last_index == 0;
  };
  for (ReportedCopy& copy : copies) {
    if (copy.position != nullptr && get_rank(copy) < get_rank(current) && !is_irreplaceable_restorer(copy) &&
        find_abandoned_fork(*copy.position, current.position->branches)) {
      hide_copy(copy);
    }
  }
  hide_copy_beyond_map(partition, copies);
}

CopyVerdict compare_copies(const RoleView& view, const PartitionInfo& partition, std::span<const ReportedCopy> copies) {
  if (std::ranges::any_of(copies, [&](const ReportedCopy& copy) { return is_report_due(view, copy); })) {
    return {kWait};
  }
  if (!partition.is_giving_up_entries()) {
    // The operator's override may come while holders restart that have lost nothing.
    const CopyVerdict verdict = compare_without_loss(view, partition, copies);
    if (!partition.is_loss_accepted || verdict.action == kActivate) {
      return verdict;
    }
  }
  return compare_accepting_loss(view, partition, copies);
}

std::string describe_loss(const RoleView& view, std::span<const ReportedCopy> copies) {
  std::vector<std::string> parts;
  for (const auto& [shard, position] : copies) {
    std::string& part = parts.emplace_back(view.nodes[shard.node].name);
    if (position == nullptr) {
      part += " has not reported";
    } else if (position->state == CopyState::kEmpty || position->state == CopyState::kUnknown) {
      part += " has no copy";
    } else {
      part += fmt::format(" has {} intact and {} corrupt entries up to index {}", position->intact_entry_count,
                          position->corrupt_entry_count, position->last_index);
      if (position->absent_entry_count > 0) {
        part += fmt::format(" and {} without their payloads", position->absent_entry_count);
      }
      if (position->gap.is_unbounded()) {
        part += " and has lost records";
      } else if (!position->gap.is_empty()) {
        part += fmt::format(" and lacks some from {} to {}", position->gap.first_index, position->gap.last_index);
      }
    }
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace eagerpipe
