#include "tests/replication/log_cluster.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr uint16_t kTcpPort = 7000;

bool is_complete(const Holder& holder) {
  return holder.state == HolderState::kComplete;
}

template <class Item>
const Item* find_item(const std::vector<Item>& items, PartitionId partition) {
  const auto item = std::ranges::find(items, partition, &Item::partition);
  return item == items.end() ? nullptr : &*item;
}

}  // namespace

LogProcess::LogProcess(SimulatedProcess& process, DiskImage& image, uint64_t limit_bytes)
    : process(process),
      disk(process, image),
      transport(process, process, pool, {}, "credential"),
      log(open_log_shard(process, pool, disk, {.limit_bytes = limit_bytes}, 1)) {
  transport.listen(process.get_endpoint(kTcpPort), [](Service, const std::string&) { return PeerIdentity{}; });
}

LogCluster::LogCluster(uint64_t seed, size_t node_count, size_t partition_count, uint64_t limit_bytes)
    : simulation_(seed), limit_bytes_(limit_bytes), nodes_(node_count) {
  map_.nodes.resize(node_count);
  map_.ingress_partitions.resize(partition_count);
  for (size_t node = 0; node < node_count; ++node) {
    start_node(node);
  }
  for (size_t partition = 0; partition < partition_count; ++partition) {
    assign(partition, {make_holder(partition % node_count), make_holder((partition + 1) % node_count)});
  }
  publish_map();
  EXPECT_TRUE(wait_until_fully_replicated());
}

void LogCluster::start_node(NodeId node) {
  SimulatedProcess& process = simulation_.add_process(get_host_name(node), 2);
  nodes_[node].process = std::make_unique<LogProcess>(process, nodes_[node].image, limit_bytes_);
  NodeInfo& info = map_.nodes[node];
  ++info.incarnation;
  info.state = NodeState::kUp;
  info.shards = {process.get_endpoint(kTcpPort)};
  deliver_map(node);
  LogProcess& started = get_process(node);
  started.log->start({process, started.pool, started.transport, started.map, {node, 0}, info.incarnation},
                     &ClusterMap::ingress_partitions, {});
  started.client.emplace(process, started.pool, *started.log, model_);
}

void LogCluster::stop_node(NodeId node, bool is_power_lost) {
  LogProcess& stopped = get_process(node);
  EXPECT_LE(stopped.pool.get_peak_bytes(), stopped.pool.get_limit_bytes());
  if (is_power_lost) {
    stopped.process.crash();
    nodes_[node].image.lose_power(simulation_.generate_random());
  } else {
    stopped.process.kill();
  }
  nodes_[node].process.reset();
}

Holder LogCluster::make_holder(NodeId node, HolderState state) const {
  return {{node, 0}, map_.nodes[node].incarnation, state};
}

void LogCluster::assign(PartitionId partition, Holders holders, PartitionState state) {
  map_.ingress_partitions[partition] = {get_assignment(partition).epoch + 1, state, std::move(holders)};
}

void LogCluster::publish_map(Duration max_delay) {
  ++map_.version;
  const auto map = std::make_shared<const ClusterMap>(map_);
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const Duration delay(simulation_.generate_random(max_delay.count()));
    simulation_.schedule_at(simulation_.get_time() + delay, [this, node, map] {
      if (LogProcess* receiver = nodes_[node].process.get()) {
        receiver->process.post([receiver, map] { receiver->map.update(map); });
      }
    });
  }
}

void LogCluster::deliver_map(NodeId node) {
  ++map_.version;
  get_process(node).map.update(std::make_shared<const ClusterMap>(map_));
}

void LogCluster::run_controller() {
  std::vector<LogReport> reports(nodes_.size());
  for (size_t node = 0; node < nodes_.size(); ++node) {
    reports[node] = is_running(node) ? get_report(node) : LogReport{};
  }
  const std::vector<PartitionInfo> old_assignments = map_.ingress_partitions;
  for (size_t partition = 0; partition < old_assignments.size(); ++partition) {
    if (get_assignment(partition).state == PartitionState::kActive) {
      repair_active_partition(partition, reports);
    } else {
      elect_primary(partition, reports);
    }
  }
  if (map_.ingress_partitions != old_assignments) {
    publish_map(30ms);
  }
}

bool LogCluster::is_fully_replicated() {
  for (size_t partition = 0; partition < map_.ingress_partitions.size(); ++partition) {
    const auto& [epoch, state, holders] = get_assignment(partition);
    const bool is_replicated =
        state == PartitionState::kActive && holders.size() == 2 &&
        std::ranges::all_of(holders, [&](const Holder& holder) { return is_complete(holder) && is_acting(holder); });
    if (!is_replicated || !get_client(holders[0].shard.node).get_partitions().contains(partition) ||
        get_process(holders[0].shard.node).log->get_epoch(partition) != epoch) {
      return false;
    }
  }
  return true;
}

bool LogCluster::wait_until_fully_replicated() {
  for (int i = 0; i < 1500; ++i) {
    run_controller();
    simulation_.run_for(20ms);
    if (is_fully_replicated()) {
      return true;
    }
  }
  return false;
}

bool LogCluster::wait_until_committed(Duration timeout) {
  const auto is_committed = [this](const Node& node) {
    return !node.process ||
           (node.process->client->is_idle() &&
            std::ranges::all_of(node.process->client->get_partitions(), [&](PartitionId partition) {
              return node.process->log->get_next_index(partition) == model_.partitions[partition].committed_index + 1;
            }));
  };
  return simulation_.run_until([&] { return std::ranges::all_of(nodes_, is_committed); }, timeout);
}

bool LogCluster::is_acting(const Holder& holder) const {
  return is_running(holder.shard.node) && map_.nodes[holder.shard.node].incarnation == holder.incarnation;
}

void LogCluster::repair_active_partition(PartitionId partition, const std::vector<LogReport>& reports) {
  PartitionInfo& assignment = map_.ingress_partitions[partition];
  for (const SynchronizedFollower& follower : reports[assignment.holders[0].shard.node].synchronized_followers) {
    if (follower.partition == partition && follower.epoch == assignment.epoch) {
      std::ranges::find(assignment.holders, follower.shard, &Holder::shard)->state = HolderState::kComplete;
    }
  }
  Holders holders = assignment.holders;
  const auto removed = std::ranges::remove_if(holders, [&](const Holder& holder) {
    const CorruptCopy* corrupt = find_item(reports[holder.shard.node].corrupt_copies, partition);
    return !is_acting(holder) || (corrupt != nullptr && corrupt->epoch == assignment.epoch);
  });
  holders.erase(removed.begin(), removed.end());
  std::ranges::stable_partition(holders, is_complete);
  if (holders.empty() || !is_complete(holders[0])) {
    assign(partition, assignment.holders, PartitionState::kWaiting);
    return;
  }
  if (holders.size() == 3 && is_complete(holders[2])) {
    holders.erase(holders.begin());
  }
  add_backup(holders);
  if (holders != assignment.holders) {
    assign(partition, holders);
  }
}

void LogCluster::elect_primary(PartitionId partition, const std::vector<LogReport>& reports) {
  std::optional<std::tuple<uint32_t, EntryIndex, NodeId>> best;
  for (const Holder& holder : get_assignment(partition).holders) {
    const CopyPosition* position = find_item(reports[holder.shard.node].positions, partition);
    if (is_complete(holder) && (position == nullptr || position->map_epoch != get_assignment(partition).epoch)) {
      return;
    }
    if (is_complete(holder) && position->state == CopyState::kUsable) {
      best = std::max(best, std::optional(std::tuple(position->epoch, position->last_index, holder.shard.node)));
    }
  }
  ASSERT_TRUE(best) << "partition " << partition << " has no usable copy";
  Holders holders = {make_holder(std::get<NodeId>(*best))};
  add_backup(holders);
  assign(partition, holders);
}

void LogCluster::add_backup(Holders& holders) {
  const size_t first_node = simulation_.generate_random(nodes_.size());
  for (size_t i = 0; i < nodes_.size() && holders.size() == 1; ++i) {
    const NodeId node = (first_node + i) % nodes_.size();
    if (is_running(node) && node != holders[0].shard.node) {
      holders.push_back(make_holder(node, HolderState::kBackfilling));
    }
  }
}

}  // namespace eagerpipe
