#include "bench/run/map_observer.h"

#include <algorithm>

namespace eagerpipe::bench {
namespace {

bool is_fully_replicated(const ClusterMap& map) {
  const auto is_complete = [&](const Holder& holder) {
    const NodeInfo& node = map.nodes[holder.shard.node];
    return holder.state == HolderState::kComplete && node.is_running() && node.incarnation == holder.incarnation;
  };
  const auto has_two_copies = [&](const PartitionInfo& partition) {
    return partition.state == PartitionState::kActive && std::ranges::count_if(partition.holders, is_complete) >= 2;
  };
  return std::ranges::all_of(map.ingress_partitions, has_two_copies) &&
         std::ranges::all_of(map.sink_partitions, has_two_copies);
}

}  // namespace

void record_replication(const ClusterMap& map, double time_s, std::vector<ReplicationChange>& changes) {
  const bool is_full = is_fully_replicated(map);
  if (changes.empty() || changes.back().is_fully_replicated != is_full) {
    changes.push_back({time_s, is_full});
  }
}

MapObserver::MapObserver(const ClusterAccess& access)
    : thread_(access.seeds, access.admin_credential), subscription_(thread_.get_map(), [this] { record_map(); }) {
  thread_.start();
}

void MapObserver::start(const RunClock& clock) {
  thread_.call([&] {
    clock_ = clock;
    record_map();
  });
}

std::shared_ptr<const ClusterMap> MapObserver::get_map() {
  std::shared_ptr<const ClusterMap> map;
  thread_.call([&] { map = thread_.get_map().get_shared(); });
  return map;
}

void MapObserver::stop(History& history) {
  thread_.stop();
  history.replication_changes = changes_;
}

void MapObserver::record_map() {
  if (clock_) {
    record_replication(thread_.get_map().get(), clock_->read_time_s(), changes_);
  }
}

}  // namespace eagerpipe::bench
