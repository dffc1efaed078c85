#include "tests/replication/log_cluster.h"

#include <gtest/gtest.h>

#include "controller/holder_changes.h"
#include "routing/epoch.h"
#include "storage/segment_format.h"
#include "tests/storage/test_payload.h"

namespace eagerpipe {
namespace {

constexpr uint16_t kTcpPort = 7000;

}  // namespace

LogProcess::LogProcess(SimulatedProcess& process, DiskImage& image, uint64_t limit_bytes)
    : process(process),
      disk(process, image),
      transport(process, process, pool, {}, "credential"),
      log(open_log_shard(process, pool, disk, {.limit_bytes = limit_bytes}, 1)) {
  transport.listen(process.get_endpoint(kTcpPort), [](Service, const std::string&) { return PeerIdentity{}; });
}

LogCluster::LogCluster(uint64_t seed, size_t node_count, size_t partition_count, uint64_t limit_bytes,
                       size_t holder_count)
    : simulation_(seed), limit_bytes_(limit_bytes), holder_count_(holder_count), nodes_(node_count) {
  map_.nodes.resize(node_count);
  map_.ingress_partitions.resize(partition_count);
  for (size_t node = 0; node < node_count; ++node) {
    start_node(node);
  }
  for (size_t partition = 0; partition < partition_count; ++partition) {
    assign(partition, {make_holder(partition % node_count), make_holder((partition + 1) % node_count)});
    for (size_t index = 2; index < holder_count; ++index) {
      map_.ingress_partitions[partition].standbys.push_back(
          make_holder((partition + index) % node_count, HolderState::kBackfilling));
    }
  }
  publish_map();
  EXPECT_TRUE(wait_until_fully_replicated());
}

void LogCluster::start_node(NodeId node) {
  SimulatedProcess& process = simulation_.add_process(get_host_name(node), 2);
  nodes_[node].process = std::make_unique<LogProcess>(process, nodes_[node].image, limit_bytes_);
  NodeInfo& info = map_.nodes[node];
  ++info.incarnation;
  info.name = get_host_name(node);
  info.role = kIngressRole;
  info.state = NodeState::kUp;
  info.shards = {process.get_endpoint(kTcpPort)};
  deliver_map(node);
  LogProcess& started = get_process(node);
  started.log->start({process, started.pool, started.transport, started.map, {node, 0}, info.incarnation},
                     &ClusterMap::ingress_partitions, routing);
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

LogCluster::Backup LogCluster::create_backup() const {
  Backup backup{.assignments = map_.ingress_partitions, .expected_partitions = model_.partitions};
  for (const Node& node : nodes_) {
    backup.images.push_back(node.image);
  }
  return backup;
}

void LogCluster::restore_backup(const Backup& backup) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (is_running(node)) {
      stop_node(node, false);
    }
    nodes_[node].image = backup.images[node];
  }
  // Maps that are in transit must not reach the next processes.
  simulation_.run_for(100ms);
  map_.ingress_partitions = backup.assignments;
  model_.partitions = backup.expected_partitions;
}

bool LogCluster::damage_payload(NodeId node, uint64_t seed) {
  const Bytes prefix = generate_payload(seed, 0, 16);
  bool is_found = false;
  for (auto& [file, bytes] : nodes_[node].image.files) {
    if (bytes.empty()) {
      continue;
    }
    while (auto* match = static_cast<uint8_t*>(memmem(bytes.data(), bytes.size(), prefix.data(), prefix.size()))) {
      *match ^= 1;
      is_found = true;
    }
  }
  return is_found;
}

bool LogCluster::damage_entry_record(NodeId node, EntryIndex index) {
  for (auto& [file, bytes] : nodes_[node].image.files) {
    const std::optional<BatchRecord> header = parse_segment_header(bytes);
    size_t offset = 0;
    while (const auto record = header ? parse_record(bytes, header->salt, offset) : std::nullopt) {
      if (record->type == LogRecordType::kEntry &&
          read_object<EntryFields>(record->body.subspan(sizeof(EntryRecord))).index == index) {
        bytes[offset] ^= 1;
        return true;
      }
      offset += record->get_size();
    }
  }
  return false;
}

Holder LogCluster::make_holder(NodeId node, HolderState state) const {
  return {{node, 0}, map_.nodes[node].incarnation, state};
}

void LogCluster::assign(PartitionId partition, Holders holders, PartitionState state) {
  PartitionInfo& assignment = map_.ingress_partitions[partition];
  assignment.is_appointed =
      is_branch_new_ || assignment.state != PartitionState::kActive || assignment.holders[0] != holders[0];
  assignment.epoch = get_next_epoch(assignment.epoch);
  assignment.state = state;
  assignment.holders = std::move(holders);
}

void LogCluster::change_holders(PartitionId partition, Holders holders) {
  PartitionInfo& assignment = map_.ingress_partitions[partition];
  const PartitionInfo before = assignment;
  assignment.holders = std::move(holders);
  finish_holder_change(before, assignment);
}

void LogCluster::publish_map(Duration max_delay) {
  ++map_.version;
  is_branch_new_ = false;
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

RoleView LogCluster::observe_nodes() {
  RoleView view{kIngressRole, map_.nodes, std::vector<NodeObservation>(nodes_.size())};
  view.holder_count = holder_count_;
  for (size_t id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    map_.nodes[id].state = is_running(id) && !node.is_silent ? NodeState::kUp : NodeState::kDown;
    if (map_.nodes[id].is_running()) {
      node.report = get_report(id);
      node.report.used_fraction += node.added_used_fraction;
      view.observations[id] = {.reports = {&node.report, 1}, .is_confirmed = true, .is_impaired = node.is_impaired};
    }
  }
  return view;
}

void LogCluster::run_controller() {
  const std::vector<NodeInfo> old_nodes = map_.nodes;
  if (repair_partitions(observe_nodes(), map_.ingress_partitions) || map_.nodes != old_nodes) {
    publish_map(30ms);
  }
}

std::vector<AcceptedLoss> LogCluster::accept_losses() {
  std::vector<AcceptedLoss> losses = accept_partition_losses(observe_nodes(), map_.ingress_partitions);
  publish_map();
  return losses;
}

bool LogCluster::run_controller_until(const std::function<bool()>& condition, Duration timeout) {
  for (Duration elapsed = 0s; elapsed < timeout; elapsed += 20ms) {
    run_controller();
    simulation_.run_for(20ms);
    if (condition()) {
      return true;
    }
  }
  return false;
}

bool LogCluster::is_fully_replicated() {
  for (size_t partition = 0; partition < map_.ingress_partitions.size(); ++partition) {
    const PartitionInfo& assignment = get_assignment(partition);
    const Holders& holders = assignment.holders;
    const bool is_replicated =
        assignment.state == PartitionState::kActive && holders.size() == 2 && assignment.retired_holders.empty() &&
        std::ranges::all_of(assignment.standbys, [this](const Holder& standby) { return is_acting(standby); }) &&
        std::ranges::all_of(holders, [&](const Holder& holder) { return is_complete(holder) && is_acting(holder); });
    if (!is_replicated || !get_client(holders[0].shard.node).get_partitions().contains(partition) ||
        !is_term_of_epoch(get_process(holders[0].shard.node).log->get_epoch(partition), assignment.epoch)) {
      return false;
    }
  }
  return true;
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

}  // namespace eagerpipe
