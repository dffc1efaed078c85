#include "bench/hosts/node_host.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/error.h"
#include "base/files.h"
#include "bench/hosts/disk_damage.h"
#include "bench/hosts/interruption.h"
#include "bench/load/run_in_parallel.h"
#include "runtime/socket_address.h"

namespace eagerpipe::bench {
namespace {

namespace fs = std::filesystem;

/// Writing the log segments of many nodes takes a while.
constexpr Duration kStartTimeout = 300s;
constexpr size_t kPrintedLogLineCount = 15;

/// The roles that share hosts with `role_name` get its ports, so their faults count too.
bool needs_emulator(const Scenario& scenario, const std::string& role_name, const RoleSpec& role) {
  const auto uses_ports = [&](const std::string& name) {
    return name == role_name || scenario.cluster.roles.at(name).shares_hosts_with == role_name;
  };
  return role.port_rates_mbit_s != std::vector<double>(4) || role.port_delay_ms > 0 ||
         std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
           return !fault.stops_process() && std::ranges::any_of(fault.roles, uses_ports);
         });
}

LocalCluster create_cluster(const fs::path& directory, const fs::path& port_directory, const Scenario& scenario,
                            const HostOptions& options, const PrepareNodes& request) {
  if (std::ranges::any_of(request.hosts,
                          [](const std::string& host) { return parse_address({host}).get_family() != AF_INET; })) {
    throw Error(ExitCode::kBadInput, "a node host has no IPv4 address");
  }
  LocalClusterSpec spec = scenario.cluster;
  spec.hosts = request.hosts;
  spec.host_index = request.host_index;
  spec.port_directory = fs::absolute(port_directory);
  spec.secret = options.secret;
  spec.authority = request.authority;
  spec.is_tls_enabled = !request.authority.certificate_pem.empty();
  if (options.is_plaintext_allowed) {
    spec.settings.insert(spec.settings.end(), {"network.allow_plaintext=true", "admin.allow_plaintext=true"});
  }
  spec.settings.insert(spec.settings.end(), options.settings.begin(), options.settings.end());
  for (auto& [name, role] : spec.roles) {
    if (!needs_emulator(scenario, name, role)) {
      role.port_rates_mbit_s.clear();
    }
  }
  LocalCluster::create(directory, spec);
  if (!options.log_directory.empty()) {
    fs::create_directories(options.log_directory);
    fs::remove_all(directory / "logs");
    fs::create_directory_symlink(fs::absolute(options.log_directory), directory / "logs");
  }
  return {directory,
          {.program = fs::read_symlink("/proc/self/exe").replace_filename("eagerpipe"),
           .is_bound_to_parent = true,
           .host = request.hosts.empty() ? "" : request.hosts.at(request.host_index)}};
}

void print_log_tail(const fs::path& path) {
  std::vector<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(std::move(line));
  }
  lines.erase(lines.begin(), lines.end() - std::min(lines.size(), kPrintedLogLineCount));
  spdlog::warn("the end of {}:\n  {}", path.filename().string(), fmt::join(lines, "\n  "));
}

}  // namespace

uint64_t HostOptions::compute_fingerprint() const {
  const Bytes bytes = encode(std::string(EAGERPIPE_VERSION), scenario_text, settings);
  return XXH3_64bits(bytes.data(), bytes.size());
}

NodeHost::NodeHost(const Workload& workload, const HostOptions& options, const PrepareNodes& request)
    : workload_(workload),
      scenario_(workload.get_scenario()),
      is_tracing_(options.is_tracing),
      directory_(scenario_.uses_tmpfs ? options.tmpfs_directory : fs::temp_directory_path()),
      port_directory_(options.tmpfs_directory),
      cluster_(
          create_cluster(directory_.get_path() / "cluster", port_directory_.get_path(), scenario_, options, request)),
      admin_(cluster_.get_client_config()) {
  if (request.host_index == 0) {
    cluster_.start_all(kStartTimeout, [] { return throw_if_interrupted(), false; });
  }
  for (const LocalProcess& process : cluster_.get_processes()) {
    if (cluster_.is_on_this_host(process)) {
      cluster_.start_process(process.name);
      nodes_[process.name].process = process;
    }
  }
}

NodeHost::~NodeHost() {
  end_promise_.set_value();
  restart_threads_.clear();
  for (auto& [name, node] : nodes_) {
    node.throttle.reset();
  }
  monitor_.reset();
  // All at once, so that none reacts to the end of the others.
  for (const LocalProcess& process : cluster_.get_processes()) {
    if (nodes_.contains(process.name) && cluster_.is_running(process.name)) {
      kill(process.pid, SIGKILL);
    }
  }
  cluster_.stop_all();
}

ClusterAccess NodeHost::create_access() const {
  const ClientConfig& config = cluster_.get_client_config();
  ClusterAccess access{config.seeds, config.controller_urls, config.get_credential(CredentialKind::kAdmin)};
  access.authority_pem = config.ca_file.empty() ? "" : read_file(config.ca_file);
  access.congestion_control = config.congestion_control;
  for (const StreamClass& stream_class : scenario_.classes) {
    access.tap_credentials.push_back(cluster_.issue_credential(CredentialKind::kTap, stream_class.tenant));
  }
  return access;
}

void NodeHost::start(const RunClock& clock) {
  std::vector<LocalProcess> processes;
  processes.reserve(nodes_.size());
  for (const auto& [name, node] : nodes_) {
    processes.push_back(node.process);
  }
  monitor_.emplace(workload_, processes, cluster_.get_client_config(), clock, is_tracing_);
}

void NodeHost::apply_fault(const ApplyFault& request) {
  const Fault& fault = scenario_.faults.at(request.fault_index);
  fault_targets_[request.fault_index] = request.target_nodes;
  std::vector<Node*> targets;
  for (auto& [name, node] : nodes_) {
    const bool is_member = node.process.role == kEtcdRole && fault.stops_process();
    const std::string target_name = is_member ? std::string(kControllerRole) + name.substr(kEtcdRole.size()) : name;
    if (std::ranges::count(request.target_nodes, target_name) > 0) {
      targets.push_back(&node);
    }
  }
  const bool is_beginning = request.step == ApplyFault::Step::kBegin;
  for (Node* node : targets) {
    if (request.step == ApplyFault::Step::kSaveDisk) {
      if (node->process.role != kEtcdRole) {
        node->disk_copy =
            std::async(std::launch::async, copy_live_directory, node->process.data_directory, get_old_disk_path(*node));
      }
    } else if (!fault.stops_process()) {
      node->faults[request.fault_index] = is_beginning;
    } else if (is_beginning) {
      stop_process(*node, fault);
    } else {
      resume_process(*node, fault);
    }
  }
  if (!fault.stops_process()) {
    run_in_parallel(targets.size(), 16, [&](size_t index, size_t) { post_fault_state(*targets[index], fault); });
  }
}

void NodeHost::set_paused(Node& node, bool is_paused) {
  node.pause_count += is_paused ? 1 : -1;
  if (const pid_t pid = monitor_->set_paused(node.process.name, node.pause_count > 0); pid != 0) {
    kill(pid, node.pause_count > 0 ? SIGSTOP : SIGCONT);
  }
}

void NodeHost::stop_process(Node& node, const Fault& fault) {
  // The kernel keeps the sockets of a stopped process open, so peers get no FIN or RST.
  fault.action == FaultAction::kKillNode ? kill_process(node) : set_paused(node, true);
}

void NodeHost::kill_process(const Node& node) {
  if (const pid_t pid = monitor_->exchange_pid(node.process.name, 0); pid != 0) {
    kill(pid, SIGKILL);
  }
}

void NodeHost::resume_process(Node& node, const Fault& fault) {
  if (fault.action != FaultAction::kPauseNode) {
    restart_process(node, fault);
    return;
  }
  set_paused(node, false);
  for (const auto& [fault_index, is_active] : node.faults) {
    if (scenario_.faults[fault_index].action != FaultAction::kResetSinkConnections) {
      post_fault_state(node, scenario_.faults[fault_index]);
    }
  }
}

void NodeHost::restart_process(Node& node, const Fault& fault) {
  kill_process(node);
  if (fault.action == FaultAction::kCrashNode) {
    set_paused(node, false);
  }
  node.faults.clear();
  node.throttle.reset();
  restart_threads_.emplace_back([this, &node, &fault, disk_copy = node.disk_copy] {
    const std::string& name = node.process.name;
    try {
      std::unique_lock lock(mutex_);
      cluster_.kill_process(name);
      lock.unlock();
      replace_disk(node, fault, disk_copy);
      lock.lock();
      cluster_.start_process(name);
      monitor_->exchange_pid(name, std::ranges::find(cluster_.get_processes(), name, &LocalProcess::name)->pid);
    } catch (const std::exception& error) {
      record_error(name, error);
    }
    end_future_.wait();
  });
}

fs::path NodeHost::get_old_disk_path(const Node& node) const {
  return directory_.get_path() / "old" / node.process.name;
}

void NodeHost::replace_disk(const Node& node, const Fault& fault, const std::shared_future<void>& disk_copy) const {
  const fs::path& data_directory = node.process.data_directory;
  // Raft is unsafe with an old or corrupt member, so etcd's procedure is to add it again empty.
  const bool must_be_empty = node.process.role == kEtcdRole && fault.disk != DiskOutcome::kKept;
  if (fault.disk == DiskOutcome::kEmpty || must_be_empty) {
    fs::remove_all(data_directory);
  } else if (fault.disk == DiskOutcome::kCorrupt) {
    corrupt_files(data_directory, Random(scenario_.seed, "corruption " + node.process.name));
  } else if (fault.disk == DiskOutcome::kOld) {
    disk_copy.get();
    fs::remove_all(data_directory);
    fs::rename(get_old_disk_path(node), data_directory);
  }
}

std::vector<const Fault*> NodeHost::list_active_faults(const Node& node,
                                                       std::initializer_list<FaultAction> actions) const {
  std::vector<const Fault*> faults;
  for (const auto& [index, is_active] : node.faults) {
    if (is_active && std::ranges::count(actions, scenario_.faults[index].action) > 0) {
      faults.push_back(&scenario_.faults[index]);
    }
  }
  return faults;
}

/// Posts the combined effect of the faults in force that change the same thing as `fault`.
void NodeHost::post_fault_state(Node& node, const Fault& fault) try {
  const std::string& url = node.process.admin_url;
  if (!monitor_->is_responsive(node.process.name)) {
    return;
  }
  if (fault.action == FaultAction::kResetSinkConnections) {
    admin_.post_json(url, "/faults/reset_connections");
  } else if (fault.action == FaultAction::kSlowStage || fault.action == FaultAction::kSlowCpu) {
    apply_cost_state(node);
  } else if (fault.action == FaultAction::kPartitionPair) {
    admin_.post_json(url, "/faults/peers", {{"blocked_nodes", list_peers(node, fault.action)}});
  } else if (fault.action == FaultAction::kSlowPair) {
    double rate_mbit_s = 0;
    for (const Fault* active : list_active_faults(node, {fault.action})) {
      rate_mbit_s += active->pair_rate_mbit_s;
    }
    admin_.post_json(url, "/faults/slow_peers",
                     {{"nodes", list_peers(node, fault.action)}, {"rate_mbit_s", rate_mbit_s}});
  } else if (fault.action == FaultAction::kSlowDisk || fault.action == FaultAction::kFillDisk) {
    double delay_ms = 0;
    for (const Fault* active : list_active_faults(node, {FaultAction::kSlowDisk})) {
      delay_ms += active->disk_delay_ms;
    }
    admin_.post_json(
        url, "/faults/disk",
        {{"delay_ms", delay_ms}, {"is_full", !list_active_faults(node, {FaultAction::kFillDisk}).empty()}});
  } else {
    for (size_t index = 0; index < scenario_.cluster.roles.at(node.process.role).port_rates_mbit_s.size(); ++index) {
      if (fault.port_index.value_or(index) == index) {
        post_port_state(node, index);
      }
    }
  }
} catch (const std::exception& error) {
  record_error(node.process.name, error);
}

std::set<std::string> NodeHost::list_peers(const Node& node, FaultAction action) const {
  std::set<std::string> peers;
  for (const Fault* active : list_active_faults(node, {action})) {
    const std::vector<std::string>& pair = fault_targets_.at(active - scenario_.faults.data());
    peers.insert(pair.begin(), pair.end());
  }
  for (const std::string& name : scenario_.cluster.list_host_nodes(node.process.name)) {
    peers.erase(name);
  }
  return peers;
}

void NodeHost::apply_cost_state(Node& node) {
  const CostFactors factors =
      combine_cost_faults(scenario_, list_active_faults(node, {FaultAction::kSlowStage, FaultAction::kSlowCpu}));
  node.throttle.reset();
  if (scenario_.is_stage_role(node.process.role)) {
    admin_.post_json(node.process.admin_url, "/faults/cost_factor", {{"factor", factors.stage}});
  }
  if (factors.cpu > 1) {
    node.throttle.emplace(factors.cpu, [this, &node](int signal_number) {
      monitor_->signal_if_responsive(node.process.name, signal_number);
    });
  }
}

void NodeHost::post_port_state(const Node& node, size_t port_index) const {
  double rate_mbit_s = scenario_.cluster.roles.at(node.process.role).port_rates_mbit_s[port_index];
  bool drops_transmit = false;
  bool drops_receive = false;
  for (const Fault* fault :
       list_active_faults(node, {FaultAction::kSetPortRate, FaultAction::kDropPortTraffic, FaultAction::kFlapPort})) {
    if (fault->port_index.value_or(port_index) != port_index) {
      continue;
    }
    if (fault->action == FaultAction::kSetPortRate) {
      rate_mbit_s *= fault->factor;
    } else {
      drops_transmit |= fault->direction != PortDirection::kReceive;
      drops_receive |= fault->direction != PortDirection::kTransmit;
    }
  }
  admin_.post_json(node.process.admin_url, "/faults/port",
                   {{"port_index", port_index},
                    {"rate_mbit_s", rate_mbit_s},
                    {"drop_transmit", drops_transmit},
                    {"drop_receive", drops_receive}});
}

void NodeHost::record_error(const std::string& name, const std::exception& error) {
  const std::lock_guard lock(mutex_);
  errors_.push_back(fmt::format("a fault step failed on {}: {}", name, error.what()));
}

void NodeHost::stop(History& history) {
  monitor_.value().stop(history);
  for (const NodeRecord& node : history.nodes) {
    if (!node.unplanned_exits_s.empty()) {
      print_log_tail(directory_.get_path() / "cluster" / "logs" / (node.name + ".log"));
    }
  }
  const std::lock_guard lock(mutex_);
  std::ranges::move(errors_, std::back_inserter(history.errors));
}

}  // namespace eagerpipe::bench
