#include "controller/holder_changes.h"

#include <algorithm>

#include "routing/epoch.h"

namespace eagerpipe {
namespace {

/// Positions stay valid between kWaiting and kLost, so that change keeps the epoch.
bool needs_new_epoch(const PartitionInfo& before, const PartitionInfo& after) {
  return before.holders != after.holders || before.standbys != after.standbys ||
         before.get_primary() != after.get_primary() || before.is_restoring != after.is_restoring ||
         before.is_loss_accepted != after.is_loss_accepted;
}

/// A shard keeps its earliest incarnation, which shows that it has restarted.
void retire_former_holders(const PartitionInfo& before, PartitionInfo& after) {
  const uint32_t last_term = get_next_epoch(before.epoch) - 1;
  for (const Holder& holder : before.list_holders()) {
    const Holder* current = after.find_holder(holder.shard);
    if (current != nullptr && current->incarnation == holder.incarnation) {
      continue;
    }
    const auto retired = std::ranges::find(after.retired_holders, holder.shard, &RetiredHolder::shard);
    if (retired == after.retired_holders.end()) {
      after.retired_holders.push_back({holder.shard, holder.incarnation, last_term});
    } else {
      retired->last_term = last_term;
    }
  }
}

}  // namespace

bool permits_election(const PartitionInfo& partition) {
  return std::ranges::count_if(partition.retired_holders, [&](const RetiredHolder& retired) {
           const Holder* holder = partition.find_holder(retired.shard);
           return holder != nullptr && holder->incarnation != retired.incarnation && retired.last_term != 0;
         }) < 2;
}

void finish_holder_change(const PartitionInfo& before, PartitionInfo& after) {
  const auto has_full_holder = [&](const Holder& standby) {
    return std::ranges::any_of(after.holders,
                               [&](const Holder& holder) { return holder.shard.node == standby.shard.node; });
  };
  after.standbys.erase(std::remove_if(after.standbys.begin(), after.standbys.end(), has_full_holder),
                       after.standbys.end());
  retire_former_holders(before, after);
  if (needs_new_epoch(before, after)) {
    after.epoch = get_next_epoch(after.epoch);
    if (before.is_appointed) {
      after.is_appointed =
          after.state == PartitionState::kActive && after.holders[0] == before.holders[0] && !permits_election(before);
    }
  }
}

}  // namespace eagerpipe
