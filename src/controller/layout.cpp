#include "controller/layout.h"

#include <algorithm>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

/// In copies. It keeps backups among neighbors also where a shard has few partitions.
constexpr int kMinDistantCost = 3;

}  // namespace

Layout::Layout(const RoleView& view, const std::vector<PartitionInfo>& partitions)
    : view_(view),
      usages_(view.nodes.size()),
      full_load_(static_cast<double>(partitions.size()) / view.count_eligible_shards()) {
  for (size_t node = 0; node < view.nodes.size(); ++node) {
    for (size_t index = 0; view.is_eligible(node) && index < view.nodes[node].shards.size(); ++index) {
      eligible_shards_.push_back({static_cast<NodeId>(node), static_cast<uint16_t>(index)});
      usages_[node].emplace_back();
    }
  }
  std::ranges::stable_sort(eligible_shards_, {}, &ShardId::index);
  for (size_t index = 0; index < eligible_shards_.size(); ++index) {
    find_or_add_usage(eligible_shards_[index]).ring_index = index;
  }
  for (size_t id = 0; id < partitions.size(); ++id) {
    add(partitions[id], view.load->get_expected(id));
  }
}

const Layout::Usage& Layout::get_usage(ShardId shard) const {
  // A retired holder on a node that is not eligible can become a primary without ever being counted.
  static const Usage kUnused;
  return shard.index < usages_[shard.node].size() ? usages_[shard.node][shard.index] : kUnused;
}

Layout::Usage& Layout::find_or_add_usage(ShardId shard) {
  std::vector<Usage>& usages = usages_[shard.node];
  usages.resize(std::max<size_t>(usages.size(), shard.index + 1));
  return usages[shard.index];
}

void Layout::count(const PartitionInfo& partition, double load, int step) {
  if (partition.holders.empty()) {
    return;
  }
  for (const Holder& standby : partition.standbys) {
    find_or_add_usage(standby.shard).standby_count += step;
  }
  const ShardId backup = partition.holders.back().shard;
  Usage& primary = find_or_add_usage(partition.holders.front().shard);
  primary.loads[kTransmit] += step * load;
  primary.loads[kReceive] += step * load;
  primary.copy_count += step;
  if (partition.holders.size() > 1) {
    primary.follower_counts[backup] += step;
    if (primary.follower_counts[backup] == 0) {
      primary.follower_counts.erase(backup);
    }
    Usage& usage = find_or_add_usage(backup);
    usage.loads[kReceive] += step * load;
    usage.copy_count += step;
  }
}

size_t Layout::get_distance(ShardId first, ShardId second) const {
  const auto [low, high] = std::minmax(get_usage(first).ring_index, get_usage(second).ring_index);
  return std::min(high - low, low + eligible_shards_.size() - high);
}

bool Layout::has_room(ShardId source, ShardId target) const {
  const double copy_fraction = view_.get_report(source).used_fraction / std::max(get_usage(source).copy_count, 1);
  const double used_fraction = view_.get_report(target).used_fraction + copy_fraction;
  return used_fraction <= kMaxTargetUsedFraction ||
         (used_fraction < 1 && view_.observations[source.node].max_level == 0);
}

std::optional<ShardId> Layout::choose_primary() const {
  const auto shard =
      std::ranges::min_element(eligible_shards_, {}, [this](ShardId id) { return get_level(id, kTransmit); });
  return shard == eligible_shards_.end() ? std::nullopt : std::optional(*shard);
}

std::optional<ShardId> Layout::choose_backup(std::span<const Holder> holders,
                                             absl::FunctionRef<bool(ShardId)> is_allowed) const {
  const ShardId primary = holders.front().shard;
  const auto& follower_counts = get_usage(primary).follower_counts;
  int max_shared_count = 0;
  for (const auto& [follower, count] : follower_counts) {
    max_shared_count = std::max(max_shared_count, count);
  }
  const int tolerance = std::max(1, static_cast<int>(kLoadControl.imbalance_tolerance * get_full_load(kReceive)));
  const int distant_cost = 2 * max_shared_count + tolerance + kMinDistantCost;
  std::optional<ShardId> best;
  std::tuple<bool, bool, double, size_t> best_cost;
  for (const ShardId shard : eligible_shards_) {
    if (view_.is_pair_stalled(primary.node, shard.node) || !is_allowed(shard) ||
        std::ranges::any_of(holders,
                            [&](const Holder& holder) { return view_.is_same_host(holder.shard.node, shard.node); })) {
      continue;
    }
    const auto follower = follower_counts.find(shard);
    const int shared_count = follower == follower_counts.end() ? 0 : follower->second;
    // Followers take equal parts, because each inherits its part when the primary fails.
    const size_t distance = get_distance(primary, shard);
    const int spread_cost = distance <= kFollowerDistance ? 2 * shared_count : distant_cost - (shared_count > 0);
    const std::tuple cost(view_.is_same_zone(primary.node, shard.node), view_.observations[shard.node].is_avoided,
                          get_usage(shard).loads[kReceive] + spread_cost, distance);
    if (!best || cost < best_cost) {
      best = shard;
      best_cost = cost;
    }
  }
  return best;
}

std::optional<ShardId> Layout::choose_standby(ShardId primary, absl::FunctionRef<bool(ShardId)> is_allowed) const {
  std::optional<ShardId> best;
  std::tuple<bool, bool, size_t, int> best_cost;
  for (const ShardId shard : eligible_shards_) {
    const std::tuple cost(view_.observations[shard.node].is_avoided, view_.get_report(shard).used_fraction >= 1,
                          std::max(get_distance(primary, shard), kFollowerDistance), get_usage(shard).standby_count);
    if ((!best || cost < best_cost) && is_allowed(shard)) {
      best = shard;
      best_cost = cost;
    }
  }
  return best;
}

std::optional<ShardId> Layout::choose_neighbor(ShardId primary, absl::FunctionRef<double(ShardId)> compute_cost) const {
  const Usage& usage = get_usage(primary);
  // A new link to a more distant shard is affordable while the primary has few followers.
  const size_t max_distance = kFollowerDistance * (usage.follower_counts.size() < 2 * kFollowerDistance ? 2 : 1);
  const size_t count = eligible_shards_.size();
  std::optional<ShardId> best;
  double best_cost = INFINITY;
  for (size_t distance = 1; distance <= std::min(2 * kFollowerDistance, count / 2); ++distance) {
    for (const size_t offset : {distance, count - distance}) {
      const ShardId shard = eligible_shards_[(usage.ring_index + offset) % count];
      const bool is_near = distance <= max_distance || usage.follower_counts.contains(shard);
      if (const double cost = is_near ? compute_cost(shard) : INFINITY; cost < best_cost) {
        best = shard;
        best_cost = cost;
      }
    }
  }
  return best;
}

}  // namespace eagerpipe
