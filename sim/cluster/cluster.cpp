#include "sim/cluster/cluster.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "sim/cluster/audited_disk.h"
#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {
namespace {

std::string describe_partition(const ClusterMap& map, const PartitionInfo& partition) {
  constexpr std::array kPartitionStates{"active", "waiting", "lost"};
  constexpr std::array kHolderStates{"complete", "unverified", "backfilling"};
  std::string text =
      fmt::format("epoch {} {}", partition.epoch, kPartitionStates.at(static_cast<size_t>(partition.state)));
  for (const Holder& holder : partition.holders) {
    text += fmt::format(", {}/{} {}", map.nodes[holder.shard.node].name, holder.shard.index,
                        kHolderStates.at(static_cast<size_t>(holder.state)));
  }
  return text;
}

NodeConfig create_config(const Schedule& schedule, const RolePlan& role, size_t index) {
  NodeConfig config =
      create_node_config(role.name, index, schedule.port_count, schedule.roles.front().node_count, schedule.port_count);
  config.shard_count = role.shard_count;
  config.transfer_buffer_limit_bytes = role.shard_count * BufferPool::kMinLimitBytes;
  config.log.limit_bytes = role.shard_count * schedule.shard_log_limit_bytes;
  PipelineSpec pipeline;
  for (const RolePlan& stage : std::span(schedule.roles).subspan(2, schedule.stages.size())) {
    pipeline.stages.push_back({.role = stage.name, .type = "checksum"});
  }
  config.initial_map = create_initial_map(schedule.partition_count, std::move(pipeline));
  for (const RolePlan& other : schedule.roles) {
    config.controller.expected_node_count += other.node_count;
  }
  return config;
}

NodeEnvironment create_environment(const Schedule& schedule, History& history, const RolePlan& role, size_t index) {
  return {.port = schedule.port,
          .open_disk =
              [&, index](EventLoop& loop, DiskImage& image) {
                return std::make_unique<AuditedDisk>(
                    loop, image, schedule.disk_latency,
                    [&, index](const Entry& entry) { history.record_durable_entry(role.name, index, entry); });
              },
          .create_stage =
              [&](const StageSpec& /*spec*/) {
                const size_t stage_index = &role - &schedule.roles[2];
                return create_checksum_stage(schedule.stages[stage_index], stage_index);
              },
          .has_busy_log_shards = schedule.has_busy_shards};
}

}  // namespace

Cluster::Cluster(Simulation& simulation, const Schedule& schedule, History& history,
                 const std::function<void(NodeEnvironment&)>& edit_environment,
                 const std::function<void(NodeConfig&)>& edit_config)
    : taps(schedule.tap_count),
      simulation_(simulation),
      schedule_(schedule),
      history_(history),
      store_(simulation, [&history](const ClusterMap& map) { history.record_stored_map(map); }) {
  for (const RolePlan& role : schedule.roles) {
    for (size_t index = 0; index < role.node_count; ++index) {
      NodeEnvironment environment = create_environment(schedule, history, role, index);
      if (edit_environment) {
        edit_environment(environment);
      }
      NodeConfig config = create_config(schedule, role, index);
      if (edit_config) {
        edit_config(config);
      }
      nodes_.emplace_back(simulation, store_, std::move(config), std::move(environment)).start();
    }
  }
}

bool Cluster::create_consumer() {
  if (!simulation_.run_until([&] { return store_.get_map().version > 0; }, 5s)) {
    return false;
  }
  send_request("create_consumer", {{"name", "reader"}});
  return simulation_.run_until([&] { return !store_.get_map().consumers.empty(); }, 5s);
}

void Cluster::start_load() {
  history_.start_load();
  for (size_t index = 0; index < taps.size(); ++index) {
    start_tap(index);
  }
  start_consumer();
  if (schedule_.has_paused_reader) {
    paused_reader_ = std::make_unique<SimulatedConsumer>(create_client("reader"), history_, 0, paused_reader_cursors_);
    paused_reader_->get_client().set_paused(true);
  }
}

void Cluster::start_tap(size_t tap_index) {
  taps[tap_index] =
      std::make_unique<SimulatedTap>(create_client(fmt::format("tap{}", tap_index)), schedule_, history_, tap_index);
}

void Cluster::start_consumer() {
  consumer = std::make_unique<SimulatedConsumer>(create_client("consumer"), history_,
                                                 store_.get_map().consumers.front().id, consumer_cursors_);
}

std::unique_ptr<ClientProcess> Cluster::create_client(const std::string& host_name) {
  std::vector<Endpoint> seeds;
  for (const SimulatedNode& node : nodes_) {
    if (node.get_role() == kIngressRole) {
      seeds.push_back(node.get_endpoint());
    }
  }
  return std::make_unique<ClientProcess>(simulation_.add_process(host_name, 1, schedule_.port), get_admin_credential(),
                                         seeds);
}

void Cluster::send_request(std::string_view name, const nlohmann::json& arguments,
                           const Controller::ReplyHandler& handle_reply) {
  for (SimulatedNode& node : nodes_) {
    node.send_controller_request(name, arguments, handle_reply);
  }
}

SimulatedNode& Cluster::get_node(std::string_view name) {
  const auto node = std::ranges::find(nodes_, name, &SimulatedNode::get_name);
  EAGERPIPE_CHECK(node != nodes_.end());
  return *node;
}

bool Cluster::is_fully_replicated(std::string_view role) const {
  const ClusterMap& map = store_.get_map();
  for (const SimulatedNode& node : nodes_) {
    const NodeInfo& listed = *std::ranges::find(map.nodes, node.get_name(), &NodeInfo::name);
    if (node.get_role() == role &&
        (!node.is_running() || !listed.is_running() || listed.incarnation != node.get_incarnation())) {
      return false;
    }
  }
  const auto is_complete = [&](const Holder& holder) {
    return holder.state == HolderState::kComplete && holder.incarnation == map.nodes[holder.shard.node].incarnation;
  };
  return std::ranges::all_of(role == kIngressRole ? map.ingress_partitions : map.sink_partitions,
                             [&](const PartitionInfo& partition) {
                               return partition.state == PartitionState::kActive &&
                                      std::ranges::all_of(std::span(partition.holders).first(2), is_complete);
                             });
}

std::string Cluster::describe_state() {
  const ClusterMap& map = store_.get_map();
  std::string text = fmt::format("map version {}\n", map.version);
  for (size_t id = 0; id < map.ingress_partitions.size(); ++id) {
    text += fmt::format("partition {}: {}; {}\n", id, describe_partition(map, map.ingress_partitions[id]),
                        describe_partition(map, map.sink_partitions[id]));
  }
  for (const StreamPlan& stream : schedule_.streams) {
    text += fmt::format("{} is in partition {}\n", stream.name, map.get_partition("default", stream.name));
  }
  for (SimulatedNode& node : nodes_) {
    text += fmt::format("{}: {}\n", node.get_name(), node.describe_state());
  }
  return text;
}

}  // namespace eagerpipe::sim
