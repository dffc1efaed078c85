#include "controller/layout.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kToleranceDivisor = 25;

}  // namespace

Layout::Layout(const RoleView& view, const std::vector<PartitionInfo>& partitions)
    : view_(view), usages_(view.nodes.size()) {
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    for (size_t index = 0; view.is_eligible(node) && index < view.nodes[node].shards.size(); ++index) {
      eligible_shards_.push_back({static_cast<NodeId>(node), static_cast<uint16_t>(index)});
      usages_[node].emplace_back();
    }
  }
  std::ranges::stable_sort(eligible_shards_, {}, &ShardId::index);
  const size_t mean_copy_count = 2 * partitions.size() / std::max<size_t>(eligible_shards_.size(), 1);
  tolerance_ = std::max<int>(1, mean_copy_count / kToleranceDivisor);
  for (const PartitionInfo& partition : partitions) {
    add(partition);
  }
}

Layout::Usage& Layout::find_or_add_usage(ShardId shard) {
  std::vector<Usage>& usages = usages_[shard.node];
  usages.resize(std::max<size_t>(usages.size(), shard.index + 1));
  return usages[shard.index];
}

void Layout::count(const PartitionInfo& partition, int step) {
  if (partition.holders.empty()) {
    return;
  }
  const ShardId backup = partition.holders.back().shard;
  Usage& primary = find_or_add_usage(partition.holders.front().shard);
  primary.primary_count += step;
  primary.copy_count += step;
  if (partition.holders.size() > 1) {
    primary.follower_counts[backup] += step;
    if (primary.follower_counts[backup] == 0) {
      primary.follower_counts.erase(backup);
    }
    find_or_add_usage(backup).copy_count += step;
  }
}

std::optional<ShardId> Layout::choose_primary() const {
  const auto shard =
      std::ranges::min_element(eligible_shards_, {}, [this](ShardId id) { return get_usage(id).primary_count; });
  return shard == eligible_shards_.end() ? std::nullopt : std::optional(*shard);
}

std::optional<ShardId> Layout::choose_backup(std::span<const Holder> holders) const {
  const ShardId primary = holders.front().shard;
  const auto& follower_counts = get_usage(primary).follower_counts;
  const bool has_enough_followers = follower_counts.size() >= kFollowerCountTarget;
  int new_follower_cost = 0;
  for (const auto& [follower, count] : follower_counts) {
    new_follower_cost = std::max(new_follower_cost, 2 * count + tolerance_ + 1);
  }
  std::optional<ShardId> best;
  std::pair<bool, int> best_cost;
  for (const ShardId shard : eligible_shards_) {
    if (std::ranges::any_of(holders, [shard](const Holder& holder) { return holder.shard.node == shard.node; })) {
      continue;
    }
    const auto follower = follower_counts.find(shard);
    const int shared_count = follower == follower_counts.end() ? 0 : follower->second;
    // Followers take equal parts, because each inherits its part when the primary fails.
    const int spread_cost = has_enough_followers && shared_count == 0 ? new_follower_cost : 2 * shared_count;
    const std::pair cost(view_.is_same_zone(primary.node, shard.node), get_usage(shard).copy_count + spread_cost);
    if (!best || cost < best_cost) {
      best = shard;
      best_cost = cost;
    }
  }
  return best;
}

}  // namespace eagerpipe
