#include "sim/cluster/simulated_node.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {
namespace {

constexpr uint64_t kClusterId = 1;
constexpr const char* kSecret = "simulated";
constexpr uint16_t kFirstTcpPort = 100;
const PeerIdentity kAdministrator{.kind = CredentialKind::kAdmin, .credential_id = "admin"};

std::string format_node_name(std::string_view role, size_t index) {
  return fmt::format("{}-{}", role, index);
}

Endpoint create_endpoint(const Schedule& schedule, const std::string& name) {
  return SimulatedHost{name, std::vector<SimulatedHost::Port>(schedule.port_count)}.get_endpoint(kFirstTcpPort);
}

NodeConfig create_config(const Schedule& schedule, const RolePlan& role, size_t index) {
  NodeConfig config{.name = format_node_name(role.name, index),
                    .role = role.name,
                    .cluster = {kClusterId, kSecret},
                    .shard_count = role.shard_count,
                    .transfer_buffer_limit_bytes = role.shard_count * BufferPool::kMinLimitBytes};
  config.bind_addresses = config.advertised_addresses = create_endpoint(schedule, config.name);
  config.log.limit_bytes = role.shard_count * LogSettings::kMinShardLimitBytes;
  config.sink.retention = {};
  config.initial_map = {.cluster_id = kClusterId,
                        .ingress_partitions = std::vector<PartitionInfo>(schedule.partition_count),
                        .sink_partitions = std::vector<PartitionInfo>(schedule.partition_count),
                        .pipelines = {PipelineSpec{}}};
  for (const RolePlan& stage : std::span(schedule.roles).subspan(2, schedule.stages.size())) {
    config.initial_map.pipelines.back().stages.push_back({.role = stage.name, .type = "checksum"});
  }
  for (const RolePlan& other : schedule.roles) {
    config.controller.expected_node_count += other.node_count;
  }
  for (size_t controller = 0; controller < schedule.roles.front().node_count; ++controller) {
    config.cluster.controllers.push_back(create_endpoint(schedule, format_node_name(kControllerRole, controller)));
  }
  return config;
}

}  // namespace

std::string get_admin_credential() {
  return CredentialAuthority(kSecret).sign(kAdministrator);
}

SimulatedNode::SimulatedNode(Simulation& simulation, const Schedule& schedule, History& history, SimulatedStore& store,
                             const RolePlan& role, size_t index)
    : simulation_(simulation),
      schedule_(schedule),
      history_(history),
      store_(store),
      index_(index),
      config_(create_config(schedule, role, index)) {}

void SimulatedNode::start() {
  incarnation_ = simulation_.generate_random();
  std::vector<Shard*> shards;
  for (size_t shard_index = 0; shard_index < config_.shard_count; ++shard_index) {
    start_shard(shard_index);
    shards.push_back(&*shards_.back().shard);
  }
  SimulatedProcess& process = shards_.front().process;
  agent_.emplace(process, process, agent_disk_.emplace(process, disk_.saved_map), config_, incarnation_,
                 std::move(shards));
}

void SimulatedNode::start_shard(size_t shard_index) {
  ShardProcess& owner = shards_.emplace_back(simulation_.add_process(get_name(), schedule_.port_count, schedule_.port));
  ShardEnvironment environment{.loop = owner.process, .network = owner.process};
  if (has_log()) {
    environment.disk =
        &owner.disk.emplace(owner.process, disk_.logs[shard_index], schedule_.disk_latency,
                            [this](const Entry& entry) { history_.record_durable_entry(get_role(), index_, entry); });
  } else if (get_role() == kControllerRole) {
    owner.store = store_.connect(owner.process, incarnation_);
    environment.store = owner.store.get();
  } else {
    const std::vector<StageSpec>& stages = config_.initial_map.pipelines.back().stages;
    const size_t stage_index = std::ranges::find(stages, get_role(), &StageSpec::role) - stages.begin();
    environment.create_stage = [this, stage_index](const StageSpec& /*spec*/) {
      return create_checksum_stage(schedule_.stages[stage_index], stage_index);
    };
  }
  owner.shard.emplace(std::move(environment), config_, shard_index, incarnation_);
}

void SimulatedNode::stop(bool is_silent) {
  check_buffer_limit();
  for (ShardProcess& owner : shards_) {
    is_silent ? owner.process.crash() : owner.process.kill();
  }
  agent_.reset();
  agent_disk_.reset();
  shards_.clear();
  if (is_silent) {
    disk_.saved_map.lose_power(simulation_.generate_random());
    for (auto& [shard_index, image] : disk_.logs) {
      image.lose_power(simulation_.generate_random());
    }
  }
}

void SimulatedNode::set_paused(bool is_paused) {
  for (ShardProcess& owner : shards_) {
    is_paused ? owner.process.pause() : owner.process.resume();
  }
}

void SimulatedNode::set_disk_faults(const DiskFaults& faults) {
  for (ShardProcess& owner : shards_) {
    owner.disk->set_faults(faults);
  }
}

void SimulatedNode::send_controller_request(std::string_view name, const nlohmann::json& arguments) {
  if (is_running() && get_role() == kControllerRole) {
    shards_.front().process.post([this, name = std::string(name), arguments] {
      shards_.front().shard->get_controller()->handle_request(name, arguments, kAdministrator,
                                                              [](const AdminReply& /*reply*/) {});
    });
  }
}

void SimulatedNode::check_buffer_limit() {
  for (ShardProcess& owner : shards_) {
    const BufferPool& pool = owner.shard->get_pool();
    if (pool.get_peak_bytes() > pool.get_limit_bytes()) {
      history_.report_violation("P5", fmt::format("{} had {} bytes of buffers", get_name(), pool.get_peak_bytes()));
    }
  }
}

std::string SimulatedNode::describe_state() {
  std::string text = is_running() ? fmt::format("map version {}", agent_->get_map()->version) : "stopped";
  for (ShardProcess& owner : shards_) {
    const nlohmann::json status = owner.shard->get_status();
    text += fmt::format("\n  {} {} {}", status["role"].dump(), status["log"].dump(), status["buffers"].dump());
  }
  return text;
}

}  // namespace eagerpipe::sim
