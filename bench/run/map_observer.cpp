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

void MapRecorder::record_map(const ClusterMap& map, double time_s) {
  const bool is_full = is_fully_replicated(map);
  if (replication_changes_.empty() || replication_changes_.back().is_fully_replicated != is_full) {
    replication_changes_.push_back({time_s, is_full});
  }
  std::vector<std::pair<ShardId, ShardId>> holders;
  for (const std::vector<PartitionInfo>* partitions : {&map.ingress_partitions, &map.sink_partitions}) {
    for (const PartitionInfo& partition : *partitions) {
      holders.push_back(partition.holders.empty()
                            ? std::pair<ShardId, ShardId>()
                            : std::pair(partition.holders.front().shard, partition.holders.back().shard));
    }
  }
  uint64_t move_count = 0;
  for (size_t index = 0; index < std::min(holders.size(), holders_.size()); ++index) {
    move_count += holders[index] == holders_[index] ? 0 : 1;
  }
  partition_changes_.push_back({time_s, move_count});
  holders_ = std::move(holders);
}

void MapRecorder::add_records(History& history) const {
  history.replication_changes = replication_changes_;
  history.partition_changes = partition_changes_;
}

MapObserver::MapObserver(const ClusterAccess& access)
    : thread_(access, access.admin_credential), subscription_(thread_.get_map(), [this] { record_map(); }) {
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
  recorder_.add_records(history);
}

void MapObserver::record_map() {
  if (clock_) {
    recorder_.record_map(thread_.get_map().get(), clock_->read_time_s());
  }
}

}  // namespace eagerpipe::bench
