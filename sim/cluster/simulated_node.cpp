#include "sim/cluster/simulated_node.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "sim/runtime/simulated_archive.h"

namespace eagerpipe::sim {
namespace {

constexpr uint64_t kClusterId = 1;
constexpr const char* kSecret = "simulated";
constexpr uint16_t kFirstTcpPort = 100;
const PeerIdentity kAdministrator{.kind = CredentialKind::kAdmin, .credential_id = "admin"};

std::string format_node_name(std::string_view role, size_t index) {
  return fmt::format("{}-{}", role, index);
}

Endpoint create_endpoint(const std::string& name, size_t port_count) {
  return SimulatedHost{name, std::vector<SimulatedHost::Port>(port_count)}.get_endpoint(kFirstTcpPort);
}

}  // namespace

std::string get_admin_credential() {
  return CredentialAuthority(kSecret).sign(kAdministrator);
}

NodeConfig create_node_config(const std::string& role, size_t index, size_t port_count, size_t controller_count,
                              size_t controller_port_count) {
  NodeConfig config{.name = format_node_name(role, index), .role = role, .cluster = {kClusterId, kSecret}};
  config.bind_addresses = config.advertised_addresses = create_endpoint(config.name, port_count);
  config.sink.retention = {};
  for (size_t controller = 0; controller < controller_count; ++controller) {
    config.cluster.controllers.push_back(
        create_endpoint(format_node_name(kControllerRole, controller), controller_port_count));
  }
  return config;
}

ClusterMap create_initial_map(size_t partition_count, PipelineSpec pipeline) {
  return {.cluster_id = kClusterId,
          .ingress_partitions = std::vector<PartitionInfo>(partition_count),
          .sink_partitions = std::vector<PartitionInfo>(partition_count),
          .pipelines = {std::move(pipeline)}};
}

SimulatedNode::SimulatedNode(Simulation& simulation, SimulatedStore& store, NodeConfig config,
                             NodeEnvironment environment)
    : simulation_(simulation), store_(store), config_(std::move(config)), environment_(std::move(environment)) {}

void SimulatedNode::start() {
  incarnation_ = simulation_.generate_random();
  if (environment_.on_defect_exit) {
    agent_process_ = &simulation_.add_process(get_name(), get_endpoint().size(), environment_.port);
    watchdog_.emplace(
        *agent_process_, config_, [this] { return agent_->get_map(); },
        [this](const StageDefect& defect) { schedule_exit(defect); });
  }
  std::vector<Shard*> shards;
  for (size_t shard_index = 0; shard_index < config_.shard_count; ++shard_index) {
    start_shard(shard_index);
    shards.push_back(&*shards_.back().shard);
  }
  SimulatedProcess& process = watchdog_ ? *agent_process_ : shards_.front().process;
  agent_.emplace(process, process, agent_disk_.emplace(process, disk_.saved_map), config_, incarnation_,
                 std::move(shards), [this](bool is_map_discarded) { schedule_restart(is_map_discarded); });
}

void SimulatedNode::start_shard(size_t shard_index) {
  ShardProcess& owner =
      shards_.emplace_back(simulation_.add_process(get_name(), get_endpoint().size(), environment_.port));
  if (has_log()) {
    owner.process.set_always_busy(environment_.has_busy_log_shards);
    owner.disk = environment_.open_disk(owner.process, disk_.logs[shard_index]);
  } else if (get_role() == kControllerRole) {
    owner.store = store_.connect(owner.process, incarnation_);
  }
  ShardEnvironment environment{owner.process, owner.process, owner.disk.get(), owner.store.get(),
                               environment_.create_stage};
  if (config_.has_archive()) {
    environment.archive = open_simulated_archive(owner.process, disk_.logs[shard_index]);
  }
  if (watchdog_) {
    environment.supervision = watchdog_->supervise_shard(owner.process, environment_.create_stage);
  }
  owner.shard.emplace(std::move(environment), config_, shard_index, incarnation_);
}

void SimulatedNode::schedule_exit(const StageDefect& defect) {
  simulation_.schedule_at(simulation_.get_time(), [this, &defect, incarnation = incarnation_] {
    if (is_running() && incarnation_ == incarnation) {
      stop(false);
      environment_.on_defect_exit(defect);
    }
  });
}

void SimulatedNode::schedule_restart(bool is_map_discarded) {
  simulation_.schedule_at(simulation_.get_time(), [this, is_map_discarded, incarnation = incarnation_] {
    if (is_running() && incarnation_ == incarnation) {
      stop(false);
      if (is_map_discarded) {
        disk_.saved_map.files.clear();
        for (auto& [shard_index, image] : disk_.logs) {
          image.files.clear();
        }
      }
      start();
    }
  });
}

std::vector<SimulatedProcess*> SimulatedNode::list_processes() {
  std::vector<SimulatedProcess*> processes;
  processes.reserve(shards_.size());
  for (ShardProcess& owner : shards_) {
    processes.push_back(&owner.process);
  }
  if (watchdog_) {
    processes.push_back(agent_process_);
  }
  return processes;
}

void SimulatedNode::stop(bool is_silent) {
  had_exceeded_buffer_limit_ = has_exceeded_buffer_limit();
  for (SimulatedProcess* process : list_processes()) {
    is_silent ? process->crash() : process->kill();
  }
  agent_.reset();
  agent_disk_.reset();
  shards_.clear();
  watchdog_.reset();
  if (is_silent) {
    disk_.saved_map.lose_power(simulation_.generate_random());
    for (auto& [shard_index, image] : disk_.logs) {
      image.lose_power(simulation_.generate_random());
    }
  }
}

void SimulatedNode::set_paused(bool is_paused) {
  for (SimulatedProcess* process : list_processes()) {
    is_paused ? process->pause() : process->resume();
  }
}

void SimulatedNode::set_syncs_failing(bool are_failing) {
  for (auto& [shard_index, image] : disk_.logs) {
    image.are_syncs_failing = are_failing;
  }
}

void SimulatedNode::set_disk_faults(const DiskFaults& faults) {
  for (ShardProcess& owner : shards_) {
    owner.disk->set_faults(faults);
  }
}

void SimulatedNode::send_controller_request(std::string_view name, const nlohmann::json& arguments,
                                            Controller::ReplyHandler handle_reply) {
  if (is_running() && get_role() == kControllerRole) {
    shards_.front().process.post([this, name = std::string(name), arguments, handle_reply = std::move(handle_reply)] {
      shards_.front().shard->get_controller()->handle_request(
          name, arguments, kAdministrator, handle_reply ? handle_reply : [](const AdminReply& /*reply*/) {});
    });
  }
}

std::vector<nlohmann::json> SimulatedNode::send_role_request(std::string_view name, const nlohmann::json& arguments) {
  std::vector<nlohmann::json> replies;
  replies.reserve(shards_.size());
  for (ShardProcess& owner : shards_) {
    replies.push_back(owner.shard->handle_request(name, arguments));
  }
  return replies;
}

std::vector<nlohmann::json> SimulatedNode::get_shard_statuses() {
  std::vector<nlohmann::json> statuses;
  statuses.reserve(shards_.size());
  for (ShardProcess& owner : shards_) {
    statuses.push_back(owner.shard->get_status());
  }
  return statuses;
}

bool SimulatedNode::has_exceeded_buffer_limit() const {
  return had_exceeded_buffer_limit_ || std::ranges::any_of(shards_, [](const ShardProcess& owner) {
           return owner.shard->get_pool().get_peak_bytes() > owner.shard->get_pool().get_limit_bytes();
         });
}

std::string SimulatedNode::describe_state() {
  std::string text = is_running() ? fmt::format("map version {}", agent_->get_map()->version) : "stopped";
  for (const nlohmann::json& status : get_shard_statuses()) {
    text += fmt::format("\n  {} {} {}", status["role"].dump(), status["log"].dump(), status["buffers"].dump());
  }
  return text;
}

}  // namespace eagerpipe::sim
