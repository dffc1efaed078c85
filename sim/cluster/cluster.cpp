#include "sim/cluster/cluster.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "sim/cluster/audited_disk.h"
#include "sim/cluster/checksum_stage.h"

namespace eagerpipe::sim {
namespace {

NodeConfig create_config(const Schedule& schedule, const RolePlan& role, size_t index) {
  NodeConfig config =
      create_node_config(role.name, index, schedule.port_count, schedule.roles.front().node_count, schedule.port_count);
  config.zone = schedule.zone_count > 0 ? fmt::format("zone{}", index % schedule.zone_count) : "";
  config.controller.holder_count = schedule.holder_count;
  config.shard_count = role.shard_count;
  config.transfer_buffer_limit_bytes = role.shard_count * BufferPool::kMinLimitBytes;
  config.log.limit_bytes = role.shard_count * schedule.shard_log_limit_bytes;
  config.log.start_verification_bytes = schedule.start_verification_bytes;
  config.archive.limit_bytes = schedule.has_archive ? 1ULL << 30 : 0;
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

StageCreator create_stage_creator(const StagePlan& plan, size_t stage_index, const DefectHandler& handle_defect) {
  return [=, &plan, used_settings = std::make_shared<std::set<std::string>>()](const StageSpec& spec) {
    const VersionDefect defect = get_version_defect(spec);
    const bool is_first_use = used_settings->insert(spec.settings_json).second;
    if (defect == VersionDefect::kInvalidSettings || (defect == VersionDefect::kRemovedFile && !is_first_use)) {
      throw std::invalid_argument("the stage cannot be created with the settings " + spec.settings_json);
    }
    return create_checksum_stage(plan, stage_index, handle_defect, defect != VersionDefect::kNoProcessor);
  };
}

}  // namespace

Cluster::Cluster(Simulation& simulation, const Schedule& schedule, History& history,
                 const std::function<void(NodeEnvironment&)>& edit_environment,
                 const std::function<void(NodeConfig&)>& edit_config)
    : taps(schedule.tap_count),
      simulation_(simulation),
      schedule_(schedule),
      history_(history),
      store_(simulation, [this](const ClusterMap& map) {
        history_.record_stored_map(map);
        if (on_map_stored) {
          on_map_stored();
        }
      }) {
  for (const RolePlan& role : schedule.roles) {
    for (size_t index = 0; index < role.node_count; ++index) {
      NodeEnvironment environment = create_environment(role, index);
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

NodeEnvironment Cluster::create_environment(const RolePlan& role, size_t index) {
  NodeEnvironment environment{.port = schedule_.port, .has_busy_log_shards = schedule_.has_busy_shards};
  environment.open_disk = [this, &role, index](EventLoop& loop, DiskImage& image) {
    return std::make_unique<AuditedDisk>(loop, image, schedule_.disk_latency, [this, &role, index](const Entry& entry) {
      history_.record_durable_entry(role.name, index, entry);
    });
  };
  // The stages follow the controller and ingress.
  if (const size_t stage_index = &role - schedule_.roles.data() - 2; stage_index < schedule_.stages.size()) {
    const size_t node_index = nodes_.size();
    environment.create_stage = create_stage_creator(
        schedule_.stages[stage_index], stage_index,
        [this, node_index](const StageDefect& defect) { nodes_[node_index].run_stage_defect(defect); });
    environment.on_defect_exit = [this, node_index](const StageDefect& defect) {
      handle_defect_exit(nodes_[node_index], defect);
    };
  }
  return environment;
}

void Cluster::handle_defect_exit(SimulatedNode& node, const StageDefect& defect) {
  constexpr Duration kMaxRestartDelay = 4s;
  spdlog::info("the defect for {} ends {}", defect.stream_name, node.get_name());
  // A node that one defect has blocked later runs another's buffered input.
  const auto& stages = store_.get_map().pipelines.back().stages;
  const size_t stage_index = std::ranges::find(stages, node.get_role(), &StageSpec::role) - stages.begin();
  const size_t earlier_exit_count = defect_exit_counts_[defect.stream_name]++;
  if (earlier_exit_count / schedule_.stages.at(stage_index).defects.size() >= schedule_.max_defect_exit_count) {
    history_.report_violation("P3", fmt::format("the defect for {} has ended {} nodes", defect.stream_name,
                                                defect_exit_counts_[defect.stream_name]));
  }
  simulation_.schedule_at(simulation_.get_time() + Duration(simulation_.generate_random(kMaxRestartDelay.count())),
                          [&node] { node.start(); });
}

bool Cluster::create_consumer() {
  if (!simulation_.run_until(
          [&] { return store_.get_map().version > 0 && store_.get_map().sink_partitions[0].epoch > 0; }, 5s)) {
    return false;
  }
  return create_consumer("reader", list_other_tenants().empty() ? "" : kDefaultTenant).has_value();
}

bool Cluster::start_other_consumers() {
  return std::ranges::all_of(list_other_tenants(), [this](const std::string& tenant) {
    const std::optional<uint64_t> id = create_consumer(tenant, tenant);
    if (id) {
      other_consumers_.emplace_back(create_client("consumer-" + tenant), history_, Subscribe{*id, tenant},
                                    other_cursors_.emplace_back());
    }
    return id.has_value();
  });
}

void Cluster::create_idle_consumer(const std::string& name) {
  send_request("create_consumer", {{"name", name}, {"tenant", "idle"}}, [this, name](const AdminReply& reply) {
    if (reply.status == ExitCode::kSuccess) {
      history_.record_created_consumer(name);
    }
  });
}

std::optional<uint64_t> Cluster::create_consumer(const std::string& name, const std::string& tenant) {
  constexpr int kMaxAttemptCount = 10;
  const auto find_consumer = [&] { return std::ranges::find(store_.get_map().consumers, name, &ConsumerInfo::name); };
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    send_request("create_consumer", {{"name", name}, {"tenant", tenant}});
    if (simulation_.run_until([&] { return find_consumer() != store_.get_map().consumers.end(); }, 1s)) {
      return find_consumer()->id;
    }
  }
  return std::nullopt;
}

std::set<std::string> Cluster::list_other_tenants() const {
  std::set<std::string> tenants;
  for (const StreamPlan& stream : schedule_.streams) {
    tenants.insert(stream.tenant);
  }
  tenants.erase(kDefaultTenant);
  return tenants;
}

void Cluster::start_load() {
  history_.start_load();
  for (size_t index = 0; index < taps.size(); ++index) {
    start_tap(index);
  }
  if (!schedule_.has_late_consumer) {
    start_consumer();
  }
  if (schedule_.has_paused_reader) {
    paused_reader_ =
        std::make_unique<SimulatedConsumer>(create_client("reader"), history_, Subscribe{}, paused_reader_cursors_);
    paused_reader_->get_client().set_paused(true);
  }
}

void Cluster::start_tap(size_t tap_index) {
  taps[tap_index] =
      std::make_unique<SimulatedTap>(create_client(fmt::format("tap{}", tap_index)), schedule_, history_, tap_index);
}

void Cluster::start_consumer() {
  const ConsumerInfo& info = store_.get_map().consumers.front();
  consumer = std::make_unique<SimulatedConsumer>(create_client("consumer"), history_, Subscribe{info.id, info.tenant},
                                                 consumer_cursors_);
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
  return std::ranges::all_of(get_partitions(map, role),
                             [&](const PartitionInfo& partition) { return map.is_fully_replicated(partition); });
}

std::string Cluster::describe_state() {
  const ClusterMap& map = store_.get_map();
  std::string text = fmt::format("map version {}\n", map.version);
  for (size_t id = 0; id < map.ingress_partitions.size(); ++id) {
    text += fmt::format("partition {}: {}; {}\n", id, describe_partition(map, map.ingress_partitions[id]),
                        describe_partition(map, map.sink_partitions[id]));
  }
  constexpr size_t kMaxListedCount = 200;
  for (const StreamPlan& stream :
       std::span(schedule_.streams).first(std::min(schedule_.streams.size(), kMaxListedCount))) {
    text += fmt::format("{} is in partition {}\n", stream.name, map.get_partition(stream.tenant, stream.name));
  }
  for (SimulatedNode& node : nodes_) {
    text += fmt::format("{}: {}\n", node.get_name(), node.describe_state());
  }
  return text;
}

}  // namespace eagerpipe::sim
