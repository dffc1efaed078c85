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
  // In an overload every stream lags, and no pair has room for one.
  const auto lags =
      view.is_overloaded || is_catching_up ? std::map<PartitionId, PartitionLag>() : collect_lags(view, partitions);
  for (const auto& [id, lag] : lags) {
    if (planner.is_heavy(id)) {
      searches_.try_emplace(id);
    }
  }
  std::erase_if(searches_, [&](const auto& entry) {
    return !planner.is_heavy(entry.first) && entry.second.lag_free_time > kLoadControl.estimate_lifetime;
  });
  for (auto& [id, search] : searches_) {
    planner.pin_partition(id);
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
  } else if (lag_free_time > kLoadControl.estimate_lifetime) {
    *this = {.lag_free_time = lag_free_time};
  } else if (lag_free_time > 2 * kLoadControl.ejection_time) {
    // A new primary reports a lag sooner than this.
    whole_lag = present_holders = {};
  }
}

bool LaggingPartitions::Search::is_attempt_due() const {
  // The delay doubles once in as many attempts as a primary has neighbors on one side.
  const double delay_s =
      to_seconds(kLoadControl.ejection_time) * std::exp2(attempt_count / double{Layout::kFollowerDistance});
  // If the stream's rate left the present holders a margin, it would have caught up by now.
  return attempt_count == 0 || (present_holders.sample_count * to_seconds(kLoadControl.move_interval) >= delay_s &&
                                whole_lag.get_mean() >= kLoadControl.holder_utilization * present_holders.get_mean());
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
