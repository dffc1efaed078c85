#include "controller/lagging_partitions.h"

#include <cmath>

#include <spdlog/spdlog.h>

#include "base/load_control.h"

namespace eagerpipe {
namespace {

std::map<PartitionId, PartitionLag> collect_lags(const RoleView& view, const std::vector<PartitionInfo>& partitions) {
  std::map<PartitionId, PartitionLag> lags;
  view.visit_reports([&](ShardId shard, const LogReport& report) {
    for (const PartitionLoad& load : report.partition_loads) {
      if (load.lag != PartitionLag::kNone && load.partition < partitions.size() &&
          partitions[load.partition].get_primary() == shard) {
        lags[load.partition] = load.lag;
      }
    }
  });
  return lags;
}

}  // namespace

void LaggingPartitions::run_round(const RoleView& view, const std::vector<PartitionInfo>& partitions,
                                  MovePlanner& planner, bool is_catching_up) {
  std::map<PartitionId, PartitionLag> lags;
  for (const auto& [id, lag] : collect_lags(view, partitions)) {
    if (lag == PartitionLag::kLongTransfer) {
      planner.pin_partition(id);
    } else if (!view.is_overloaded && !is_catching_up) {
      // In an overload every stream lags, and no pair has room for one.
      lags[id] = lag;
    }
  }
  for (size_t id = 0; id < partitions.size(); ++id) {
    if (planner.is_heavy(id)) {
      searches_.try_emplace(id);
    }
  }
  std::erase_if(searches_, [&](const auto& entry) {
    const auto& [id, search] = entry;
    return !planner.is_heavy(id) && (!search.is_pinned || search.lag_free_time > kLoadControl.estimate_lifetime);
  });
  for (auto& [id, search] : searches_) {
    search.is_pinned |= lags.contains(id);
    // The shards that replicate to a congested one look underused, and will soon have its load and their backlog.
    if (search.is_pinned || !view.congested_shards.empty()) {
      planner.pin_partition(id);
    }
    const double bytes_per_s = view.load->get_recent(id) * view.load->partition_bytes_per_s;
    search.whole_lag.add_sample(bytes_per_s);
    if (!planner.is_stable(id)) {
      continue;
    }
    if (std::exchange(search.is_swap_due, false) && planner.try_promote_backup(id)) {
      continue;
    }
    const auto lag = lags.find(id);
    search.record_round(lag != lags.end(), bytes_per_s);
    if (lag != lags.end() && planner.is_heavy(id) && search.is_attempt_due()) {
      spdlog::info("a stream of {} partition {} lags at {:.0f} Mb/s because of its {}", view.role, id,
                   bytes_per_s * 8e-6, lag->second == PartitionLag::kInput ? "input" : "replication");
      ++search.attempt_count;
      search.present_holders = {};
      start_attempt(partitions[id], id, lag->second, search, planner);
    }
  }
}

void LaggingPartitions::Search::record_round(bool is_lagging, double bytes_per_s) {
  lag_free_time = is_lagging ? 0s : lag_free_time + kLoadControl.move_interval;
  if (is_lagging) {
    present_holders.add_sample(bytes_per_s);
  } else if (lag_free_time > 2 * kLoadControl.ejection_time) {
    // A new primary would have reported a lag by now.
    whole_lag = present_holders = {};
    const double gain = to_seconds(kLoadControl.move_interval) / to_seconds(kLoadControl.partition_smoothing_time);
    usual_bytes_per_s = usual_bytes_per_s == 0 ? bytes_per_s : std::lerp(usual_bytes_per_s, bytes_per_s, gain);
  }
  if (lag_free_time > kLoadControl.estimate_lifetime) {
    attempt_count = 0;
    slow_primaries = slow_backups = {};
  }
}

bool LaggingPartitions::Search::is_attempt_due() const {
  const double lag_s = present_holders.sample_count * to_seconds(kLoadControl.move_interval);
  const double carried_bytes_per_s = kLoadControl.saturated_utilization * present_holders.get_mean();
  // Above its usual rate a stream is catching up, unless that rate has risen.
  if (usual_bytes_per_s > 0 && usual_bytes_per_s < carried_bytes_per_s &&
      lag_s < to_seconds(kLoadControl.partition_smoothing_time)) {
    return false;
  }
  // The delay doubles once in as many attempts as a primary has neighbors on one side.
  const double delay_s =
      to_seconds(kLoadControl.ejection_time) * std::exp2(attempt_count / double{Layout::kFollowerDistance});
  // A stream whose rate the present holders carry would have caught up by now.
  return attempt_count == 0 || (lag_s >= delay_s && whole_lag.get_mean() >= carried_bytes_per_s);
}

void LaggingPartitions::start_attempt(const PartitionInfo& partition, PartitionId id, PartitionLag lag, Search& search,
                                      MovePlanner& planner) {
  const NodeId backup = partition.holders[1].shard.node;
  // A primary that is slow with a second backup is probably the cause itself.
  const bool needs_primary = lag == PartitionLag::kInput || !search.slow_backups.empty();
  std::set<NodeId>& slow_nodes = needs_primary ? search.slow_primaries : search.slow_backups;
  slow_nodes.insert(needs_primary ? partition.holders[0].shard.node : backup);
  if (needs_primary) {
    search.slow_backups.clear();
    if (lag == PartitionLag::kInput && !slow_nodes.contains(backup) && planner.try_promote_backup(id)) {
      return;
    }
  }
  if (planner.try_replace_backup(id, slow_nodes)) {
    search.is_swap_due = needs_primary;
  } else {
    slow_nodes.clear();
  }
}

}  // namespace eagerpipe
