#include "sim/scenario/scenario_cluster.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/hosts/node_monitor.h"
#include "bench/scenario/random.h"
#include "pipeline/stage_registry.h"

namespace eagerpipe::sim {
namespace {

using bench::FaultAction;

/// A synced write takes between half and twice this, whatever its size.
constexpr Duration kDiskLatency = 1ms;
/// Measured on real processes; see journal/simulator.md.
constexpr SimulatedCpu kNodeCpu{.wake_time = 30us, .transfer_time = 6us, .ns_per_byte = 0.3};
constexpr size_t kClientPoolBytes = 128U << 20;
constexpr Duration kStartTimeout = 60s;
/// For the first map to reach every node, and for the links between them to connect.
constexpr Duration kConnectionTime = 1s;

SimulatedPort create_port(const RoleSpec& role) {
  return {role.port_rates_mbit_s.front(), from_seconds(role.port_delay_ms / 1e3)};
}

void apply_port_fault(SimulatedFabric& fabric, const std::string& host_name, const RoleSpec& role,
                      const bench::Fault& fault, bool is_active) {
  for (size_t index = 0; index < role.port_rates_mbit_s.size(); ++index) {
    if (fault.port_index.value_or(index) != index) {
      continue;
    }
    SimulatedPort port = fabric.get_host(host_name).machine->ports.at(index).settings;
    if (fault.action == FaultAction::kSetPortRate) {
      port.rate_mbit_s = role.port_rates_mbit_s[index] * (is_active ? fault.factor : 1);
    } else {
      port.drops_transmit = is_active && fault.direction != bench::PortDirection::kReceive;
      port.drops_receive = is_active && fault.direction != bench::PortDirection::kTransmit;
    }
    fabric.set_port(host_name, index, port);
  }
}

void apply_settings(const std::vector<std::string>& assignments, NodeConfig& config) {
  toml::table document;
  for (const std::string& assignment : assignments) {
    apply_assignment(document, assignment);
  }
  ConfigReader reader(std::move(document), "--set");
  config.visit_settings(reader);
  reader.reject_unread_keys();
}

bench::NodeSample take_sample(SimulatedNode& node, double time_s) {
  bench::NodeSample sample{.time_s = time_s,
                           .pid = static_cast<int32_t>(node.get_incarnation() | 1),
                           .has_status = true,
                           .port_bytes = std::vector<uint64_t>(2 * node.get_endpoint().size())};
  for (const nlohmann::json& shard : node.get_shard_statuses()) {
    sample.is_leader |= shard["is_leader"].get<bool>();
    sample.buffer_used_bytes += shard["buffers"]["used_bytes"].get<uint64_t>();
    sample.buffer_peak_bytes += shard["buffers"]["peak_bytes"].get<uint64_t>();
    sample.add_shard_counters(node.get_role(), shard);
    for (size_t index = 0; const nlohmann::json& port : shard["ports"]) {
      sample.port_bytes.at(index++) += port["sent_bytes"].get<uint64_t>();
      sample.port_bytes.at(index++) += port["received_bytes"].get<uint64_t>();
    }
  }
  return sample;
}

}  // namespace

void check_simulated_scenario(const bench::Scenario& scenario) {
  const auto require = [](bool condition, std::string_view requirement) {
    if (!condition) {
      throw Error(ExitCode::kUsage, fmt::format("a simulated scenario needs {}", requirement));
    }
  };
  require(scenario.stage_mode != bench::StageMode::kReal,
          "a synthetic stages.mode, because it does not measure CPU time");
  for (const auto& [name, role] : scenario.cluster.roles) {
    require(std::ranges::min(role.port_rates_mbit_s) == std::ranges::max(role.port_rates_mbit_s),
            fmt::format("equal elements in nodes.{}.port_rates_mbit_s", name));
  }
  for (const bench::Fault& fault : scenario.faults) {
    const bool is_disk_empty = fault.disk == bench::DiskOutcome::kEmpty || fault.interval_s.end == bench::kInfinity;
    require(fault.is_node_action() && fault.action != FaultAction::kLoseMachine,
            fmt::format("node actions other than lose_machine, instead of this {}", get_action_name(fault.action)));
    require(fault.action != FaultAction::kKillNode || is_disk_empty, "an empty disk after kill_node");
  }
}

ScenarioCluster::ScenarioCluster(Simulation& simulation, const bench::Workload& workload)
    : simulation_(simulation),
      workload_(workload),
      scenario_(workload.get_scenario()),
      clock_{simulation.get_time()},
      store_(simulation, [this](const ClusterMap& map) { map_recorder_.record_map(map, read_time_s()); }) {
  for (const auto& [name, role] : scenario_.cluster.roles) {
    for (size_t index = 0; index < role.node_count; ++index) {
      start_node(name, index);
    }
  }
  for (const SimulatedNode& node : nodes_) {
    simulation.get_fabric().share_machine(node.get_name(), get_machine_name(node.get_name()));
  }
  wait_until_ready();
  clock_.origin = simulation.get_time();
  map_recorder_ = {};
  map_recorder_.record_map(store_.get_map(), 0);
}

void ScenarioCluster::start_node(const std::string& role_name, size_t index) {
  const RoleSpec& role = scenario_.cluster.roles.at(role_name);
  const RoleSpec& controllers = scenario_.cluster.roles.at(std::string(kControllerRole));
  NodeConfig config = create_node_config(role_name, index, role.port_rates_mbit_s.size(), controllers.node_count,
                                         controllers.port_rates_mbit_s.size());
  config.host = scenario_.cluster.get_host_label(config.name);
  config.sink = {};
  config.shard_count = role.shard_count;
  config.transfer_buffer_limit_bytes = role.transfer_buffer_limit_bytes;
  config.log.limit_bytes = role.log_limit_bytes;
  apply_settings(scenario_.cluster.settings, config);
  if (role_name == kControllerRole) {
    config.initial_map = create_initial_map(scenario_.cluster.partition_count, scenario_.cluster.pipeline);
    for (const auto& [name, other] : scenario_.cluster.roles) {
      config.controller.expected_node_count += other.node_count;
    }
  }
  traces_.emplace_back();
  records_.push_back({config.name, role_name});
  DiskDevice* device = &disk_devices_.emplace_back(DiskDevice{scenario_.machine_limits.disk_mb_s * 1e6});
  const auto open_disk = [device](EventLoop& loop, DiskImage& image) {
    return std::make_unique<SparseDisk>(dynamic_cast<SimulatedProcess&>(loop), image, kDiskLatency, device);
  };
  nodes_
      .emplace_back(simulation_, store_, std::move(config), NodeEnvironment{create_port(role), open_disk, create_stage})
      .start();
  simulation_.get_fabric().set_cpu(records_.back().name, kNodeCpu);
  limit_pair_rates(records_.back().name);
}

std::string ScenarioCluster::get_machine_name(const std::string& node_name) const {
  return scenario_.cluster.list_host_nodes(node_name).front();
}

double ScenarioCluster::draw_pair_rate_mbit_s(const std::string& first_name, const std::string& second_name) const {
  const std::string purpose =
      fmt::format("pair {} {}", std::min(first_name, second_name), std::max(first_name, second_name));
  return bench::Random(scenario_.seed, purpose).draw_uniform(scenario_.machine_limits.pair_rate_mbit_s);
}

void ScenarioCluster::limit_pair_rates(const std::string& host_name) {
  for (const bench::NodeRecord& node : records_) {
    if (scenario_.machine_limits.pair_rate_mbit_s.end > 0 && node.name != host_name &&
        node.name == get_machine_name(node.name)) {
      simulation_.get_fabric().set_pair_rate(host_name, node.name, draw_pair_rate_mbit_s(host_name, node.name));
    }
  }
}

void ScenarioCluster::wait_until_ready() {
  const auto are_partitions_assigned = [this] {
    const ClusterMap& map = store_.get_map();
    return map.version > 0 && map.ingress_partitions.front().epoch > 0 && map.sink_partitions.front().epoch > 0;
  };
  if (!simulation_.run_until(are_partitions_assigned, kStartTimeout)) {
    throw Error(ExitCode::kUnavailable, fmt::format("no cluster map was stored in {} s", to_seconds(kStartTimeout)));
  }
  for (SimulatedNode& node : nodes_) {
    node.send_controller_request("create_consumer", {{"name", "reader"}});
  }
  simulation_.run_for(kConnectionTime);
  EAGERPIPE_CHECK(!store_.get_map().consumers.empty());
}

std::unique_ptr<ClientProcess> ScenarioCluster::create_client(const std::string& host_name, Duration delay) {
  SimulatedProcess& process = simulation_.add_process(host_name, 1, {0, delay});
  limit_pair_rates(host_name);
  return std::make_unique<ClientProcess>(process, get_admin_credential(),
                                         std::vector<Endpoint>{nodes_.front().get_endpoint()}, kClientPoolBytes);
}

void ScenarioCluster::sample_nodes() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].is_running()) {
      records_[index].samples.push_back(take_sample(nodes_[index], read_time_s()));
      if (auto& [cursor, events] = traces_[index]; events.size() < bench::kMaxTraceEventCount / nodes_.size()) {
        cursor.read_answers(
            nodes_[index].send_role_request(std::string(kTraceEventsRequest), cursor.make_request_arguments()),
            -clock_.origin.time_since_epoch(), events);
      }
    }
  }
}

void ScenarioCluster::add_records(bench::History& history) const {
  history.nodes = records_;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    history.nodes[index].trace_events = traces_[index].events;
  }
  map_recorder_.add_records(history);
}

std::vector<bench::NodeSurvey> ScenarioCluster::survey_nodes() {
  sample_nodes();
  bench::NodeSurvey survey{records_};
  for (SimulatedNode& node : nodes_) {
    if (node.get_role() == kIngressRole) {
      for (const nlohmann::json& streams : node.send_role_request("streams", nlohmann::json::object())) {
        bench::append_routes(workload_, streams, survey.routes);
      }
    }
  }
  return {survey};
}

void ScenarioCluster::apply_cost_fault(SimulatedNode& node, const bench::Fault& fault, bool is_beginning) {
  std::vector<const bench::Fault*>& faults = cost_faults_[node.get_name()];
  std::erase(faults, &fault);
  if (is_beginning) {
    faults.push_back(&fault);
  }
  const bench::CostFactors factors = bench::combine_cost_faults(scenario_, faults);
  SimulatedCpu cpu = kNodeCpu;
  cpu.cost_factor = factors.cpu;
  simulation_.get_fabric().set_cpu(node.get_name(), cpu);
  if (scenario_.is_stage_role(node.get_role())) {
    node.send_role_request("set_cost_factor", {{"factor", factors.stage}});
  }
}

void ScenarioCluster::apply_fault(const bench::ApplyFault& request) {
  const bench::Fault& fault = scenario_.faults[request.fault_index];
  const bool is_beginning = request.step == bench::ApplyFault::Step::kBegin;
  SimulatedFabric& fabric = simulation_.get_fabric();
  if (fault.is_pair_action()) {
    std::vector<std::string> machines = request.target_nodes;
    std::erase_if(machines, [this](const std::string& name) { return name != get_machine_name(name); });
    if (fault.action == FaultAction::kPartitionPair) {
      fabric.set_partitioned(machines.at(0), machines.at(1), is_beginning);
    } else {
      fabric.set_pair_rate(machines.at(0), machines.at(1),
                           is_beginning ? fault.pair_rate_mbit_s : draw_pair_rate_mbit_s(machines[0], machines[1]));
    }
    return;
  }
  for (const std::string& name : request.target_nodes) {
    SimulatedNode& node = *std::ranges::find(nodes_, name, &SimulatedNode::get_name);
    switch (fault.action) {
      case FaultAction::kCrashNode:
      case FaultAction::kKillNode:
        if (is_beginning) {
          node.stop(fault.action == FaultAction::kCrashNode);
          node.get_disk() = {};
        } else if (!node.is_running()) {
          node.start();
        }
        break;
      case FaultAction::kPauseNode:
        node.set_paused(is_beginning);
        break;
      case FaultAction::kSlowStage:
      case FaultAction::kSlowCpu:
        apply_cost_fault(node, fault, is_beginning);
        break;
      case FaultAction::kSlowDisk:
        node.set_disk_faults({.write_delay = from_seconds(is_beginning ? fault.disk_delay_ms / 1e3 : 0)});
        break;
      case FaultAction::kFillDisk:
        node.set_disk_faults({.is_full = is_beginning});
        break;
      case FaultAction::kResetSinkConnections:
        fabric.reset_connections(name);
        break;
      default:
        apply_port_fault(fabric, name, scenario_.cluster.roles.at(node.get_role()), fault, is_beginning);
    }
  }
}

}  // namespace eagerpipe::sim
