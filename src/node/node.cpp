#include "node/node.h"

#include <algorithm>
#include <cstring>

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/heap.h"
#include "node/log_owner.h"
#include "pipeline/pipeline_config.h"
#include "pipeline/stage_registry.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// The heap keeps freed pages for some seconds, so the buffers that are still needed return without page faults.
constexpr Duration kBufferCacheLifetime = 10s;

std::filesystem::path get_log_directory(const NodeConfig& config, size_t shard_index) {
  return config.data_directory / "log" / std::to_string(shard_index);
}

std::filesystem::path get_map_directory(const NodeConfig& config) {
  return config.data_directory / "map";
}

/// Deletes the files of a Disk. The directory may be a mount point.
void remove_segment_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with("segment-")) {
      std::filesystem::remove(entry.path());
    }
  }
  synchronize_directory(directory);
}

FileDescriptor lock_data_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  FileDescriptor lock = lock_directory(directory, LockMode::kFailIfLocked);
  if (!lock.is_valid()) {
    throw Error(ExitCode::kFailure, fmt::format("cannot lock node.data_directory {}: {}", directory.string(),
                                                errno == EWOULDBLOCK ? "another node uses it" : std::strerror(errno)));
  }
  return lock;
}

/// The first shard index from `index` on that has no log directory.
size_t find_missing_log_index(const NodeConfig& config, size_t index) {
  while (config.has_log() && std::filesystem::exists(get_log_directory(config, index))) {
    ++index;
  }
  return index;
}

/// Each log directory needs its shard, or its partitions would seem lost.
NodeConfig keep_existing_shards(NodeConfig config) {
  for (const size_t end_index = find_missing_log_index(config, config.shard_count); config.shard_count < end_index;) {
    spdlog::warn("the disk has the log of shard {}, so that runs too", config.shard_count++);
  }
  if (config.transfer_buffer_limit_bytes < config.shard_count * BufferPool::kMinLimitBytes) {
    throw Error(ExitCode::kBadConfiguration,
                fmt::format("node.transfer_buffer_limit_bytes = {} is too small for the {} shards on the disk",
                            config.transfer_buffer_limit_bytes, config.shard_count));
  }
  return config;
}

/// A node starts without some of its ports, and uses each once its address appears.
std::vector<SocketAddress> resolve_port_addresses(const NodeConfig& config) {
  std::vector<SocketAddress> addresses;
  for (const Address& address : config.bind_addresses) {
    if (const std::string problem = find_interface_problem(addresses.emplace_back(resolve_address({address.host, 0})));
        !problem.empty()) {
      spdlog::warn("port {} is down: {}", addresses.size() - 1, problem);
    }
  }
  if (std::ranges::none_of(addresses, is_local_address)) {
    throw Error(ExitCode::kFailure, "cannot listen on network.bind: this machine has none of its addresses");
  }
  return addresses;
}

std::string find_port_problem(const SocketAddress& address, bool fails_probes) {
  const std::string problem = find_interface_problem(address);
  return problem.empty() && fails_probes ? "it cannot connect to peers that other ports reach" : problem;
}

/// Adds each number of the flat object `addend` to that of the same name in `sum`.
void add_counters(json& sum, const json& addend) {
  for (const auto& [name, value] : addend.items()) {
    if (value.is_number()) {
      sum[name] = (sum.contains(name) ? sum[name].get<uint64_t>() : 0) + value.get<uint64_t>();
    }
  }
}

/// The node reaches back as far as all of its shards that have had packets.
json summarize_archives(const json& shards) {
  json summary = {{"error", ""}};
  std::optional<int64_t> reach_s;
  for (const json& shard : shards) {
    const json& archive = shard["archive"];
    add_counters(summary, archive);
    summary["error"] = std::max(summary["error"], archive["error"]);
    if (archive["used_bytes"] > 0) {
      reach_s = std::min<int64_t>(reach_s.value_or(INT64_MAX), archive["reach_s"]);
    }
  }
  summary["reach_s"] = reach_s.value_or(0);
  return summary;
}

/// These two return a factory whose stages find their indicator sets in the node's data directory.
StageCreator locate_indicator_sets(StageCreator create, const NodeConfig& config) {
  return [create = std::move(create), directory = config.get_indicator_directory()](StageSpec spec) {
    spec.indicator_directory = directory;
    return create(spec);
  };
}

SandboxFactory locate_indicator_sets(SandboxFactory create, const NodeConfig& config) {
  return [create = std::move(create), directory = config.get_indicator_directory()](SandboxSetup setup,
                                                                                    Sandbox::ResultHandler handler) {
    setup.stage.indicator_directory = directory;
    return create(setup, std::move(handler));
  };
}

/// A stream's child process has its own copy of each set, so it gets only those that apply to it.
SandboxFactory select_tenant_sets(SandboxFactory create) {
  return [create = std::move(create)](SandboxSetup setup, Sandbox::ResultHandler handler) {
    std::erase_if(setup.stage.indicator_sets, [&](const IndicatorSetSpec& set) {
      return !set.tenant.empty() && set.tenant != setup.stream.tenant;
    });
    return create(setup, std::move(handler));
  };
}

/// Gives a caller of the admin API the defaults of a configuration file.
json complete_pipeline_request(json arguments) {
  json& stages = arguments.at("stages");
  PipelineSpec pipeline;
  for (const json& stage : stages) {
    pipeline.stages.push_back({stage.at("role"), stage.at("type"), stage.at("settings_json")});
  }
  add_default_settings(pipeline);
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    stages.at(index)["settings_json"] = pipeline.stages[index].settings_json;
  }
  return arguments;
}

}  // namespace

Node::Node(NodeConfig config, std::function<void()> request_restart)
    : config_(keep_existing_shards(std::move(config))),
      local_addresses_(resolve_port_addresses(config_)),
      directory_lock_(lock_data_directory(config_.data_directory)),
      incarnation_(std::stoull(generate_random_hex(sizeof incarnation_), nullptr, 16)),
      emulator_(config_.emulator.port_rates_mbit_s.empty() ? nullptr
                                                           : std::make_unique<LinkEmulator>(config_.emulator)),
      agent_thread_("agent", config_, emulator_.get()),
      validator_(locate_indicator_sets(agent_sandboxes_.get_factory(), config_)) {
  if (const std::string problem = find_congestion_control_problem(config_.congestion_control); !problem.empty()) {
    spdlog::warn("the system's TCP congestion control applies instead of {}: {}", config_.congestion_control, problem);
  }
  try {
    // A refused node must leave no shard behind, because the directory's owner would adopt it.
    start_shards(std::min<size_t>(find_missing_log_index(config_, 0), config_.shard_count));
    agent_thread_.submit([this] { open_saved_map(); }).get();
    start_shards(config_.shard_count);
    const auto restart_node = [this, request_restart = std::move(request_restart)](bool is_map_discarded) {
      is_map_discarded_ = is_map_discarded;
      request_restart();
    };
    const auto start_agent = [this, restart_node] {
      std::vector<Shard*> shards;
      for (ShardThread& owner : shards_) {
        shards.push_back(&*owner.shard);
      }
      EventLoop& loop = agent_thread_.get_loop();
      agent_.emplace(loop, agent_thread_.get_network(), *agent_disk_, config_, incarnation_, std::move(shards),
                     restart_node, std::bind_front(&SandboxValidator::validate_stage, &validator_));
      port_monitor_.emplace(loop, agent_thread_.get_network(), config_, [this] { return agent_->get_map(); });
      if (config_.has_stage()) {
        start_watchdog();
      }
    };
    agent_thread_.submit(start_agent).get();
  } catch (...) {
    stop_threads();
    throw;
  }
}

void Node::open_saved_map() {
  agent_disk_ = open_file_disk(agent_thread_.get_loop(), get_map_directory(config_), WriteMethod::kBuffered);
  if (config_.has_log() && shards_.size() < config_.shard_count) {
    const SavedMap saved_map(*agent_disk_, config_.cluster.id);
    if (std::ranges::any_of(shards_,
                            [](const ShardThread& owner) { return owner.shard->had_unidentified_entries(); })) {
      verify_node_is_listed(config_, *saved_map.get());
    }
  }
}

void Node::start_shards(size_t shard_count) {
  std::vector<std::future<void>> starts;
  for (size_t index = shards_.size(); index < shard_count; ++index) {
    ShardThread& owner = shards_.emplace_back(index, config_, emulator_.get());
    starts.push_back(owner.thread.submit([this, &owner, index] { start_shard(owner, index); }));
  }
  for (std::future<void>& start : starts) {
    start.get();
  }
}

void Node::start_shard(ShardThread& owner, uint16_t index) {
  EventLoop& loop = owner.thread.get_loop();
  owner.thread_id = gettid();
  CrashHandler::prepare_thread();
  if (config_.is_memory_preallocated && config_.role != kControllerRole) {
    preallocate_heap(config_.transfer_buffer_limit_bytes / config_.shard_count);
  }
  if (config_.has_log()) {
    owner.disk = open_file_disk(owner.thread.get_loop(), get_log_directory(config_, index), config_.log.write_method);
  } else if (config_.role == kControllerRole) {
    owner.store = std::make_unique<EtcdMapStore>(loop, config_.etcd, config_.cluster.id, incarnation_);
  }
  if (const auto archive = get_log_directory(config_, index) / kArchivePrefix;
      !config_.has_archive() && std::filesystem::exists(archive)) {
    spdlog::warn("packets.limit_bytes is 0, so the packets in {} neither expire nor are served", archive.string());
  }
  owner.shard.emplace(
      ShardEnvironment{
          loop,
          owner.thread.get_network(),
          owner.disk.get(),
          owner.store.get(),
          locate_indicator_sets(create_stage, config_),
          {&owner.call_slot, select_tenant_sets(locate_indicator_sets(owner.sandboxes.get_factory(), config_)), true},
          config_.has_archive() ? open_archive_directory(loop, get_log_directory(config_, index))
                                : ArchiveEnvironment{}},
      config_, index, incarnation_);
  if (!config_.is_memory_preallocated) {
    owner.buffer_cache_timer.emplace(loop, [&owner] {
      owner.shard->get_pool().clear_cache();
      owner.buffer_cache_timer->start_after(kBufferCacheLifetime);
    });
    owner.buffer_cache_timer->start_after(kBufferCacheLifetime);
  }
}

void Node::start_watchdog() {
  std::vector<CallWatchdog::ShardThread> threads;
  for (ShardThread& owner : shards_) {
    threads.push_back({owner.thread_id, &owner.call_slot});
  }
  watchdog_.emplace(agent_thread_.get_loop(), agent_thread_.get_network(), config_, threads,
                    [this] { return agent_->get_map(); });
}

void Node::stop_threads() {
  // The watchdog stops last, so that it still ends a node whose shard hangs.
  for (ShardThread& owner : shards_) {
    owner.thread.stop();
  }
  agent_thread_.stop();
}

void Node::stop_for_restart() {
  stop_threads();
  // A tap may have opened a stream since the agent's last reports.
  if (!is_map_discarded_ ||
      std::ranges::any_of(shards_, [](const ShardThread& owner) { return owner.shard->has_log_entries(); })) {
    return;
  }
  // An empty log still has the epochs of the discarded map. The map goes last, so that a crash repeats this.
  for (size_t index = 0; ShardThread & owner : shards_) {
    if (owner.disk != nullptr) {
      owner.disk->cancel_operations();
      remove_segment_files(get_log_directory(config_, index++));
    }
  }
  agent_disk_->cancel_operations();
  remove_segment_files(get_map_directory(config_));
}

json Node::call_shards(const std::function<json(ShardThread&)>& function) {
  std::vector<std::future<json>> futures;
  for (ShardThread& owner : shards_) {
    futures.push_back(owner.thread.submit([function, &owner] { return function(owner); }));
  }
  json results = json::array();
  for (std::future<json>& future : futures) {
    results.push_back(wait_for_result(std::move(future)));
  }
  return results;
}

std::shared_ptr<const ClusterMap> Node::get_map() {
  return wait_for_result(agent_thread_.submit([this] { return agent_->get_map(); }));
}

CredentialAuthority Node::get_authority() {
  const std::lock_guard lock(authority_mutex_);
  return authority_;
}

void Node::set_authority(const CredentialAuthority& authority) {
  for (ShardThread& owner : shards_) {
    owner.thread.get_loop().post([&owner, authority] { owner.shard->set_authority(authority); });
  }
  agent_thread_.get_loop().post([this, credential = authority.sign_node_credential()] {
    agent_->renew_credential(credential);
    port_monitor_->renew_credential(credential);
    if (watchdog_) {
      watchdog_->renew_credential(credential);
    }
  });
  // `GET /status` visits each loop, so its answer to a new credential shows that all of them have the secret.
  const std::lock_guard lock(authority_mutex_);
  authority_ = authority;
}

json Node::get_status() {
  const auto [map, has_leader, down_ports, map_disk_error] = wait_for_result(agent_thread_.submit([this] {
    return std::tuple(agent_->get_map(), agent_->has_leader(), port_monitor_->list_down_ports(),
                      agent_->get_disk_error());
  }));
  const NodeId id = map->find_incarnation(incarnation_);
  json status = {{"name", config_.name},
                 {"role", config_.role},
                 {"node_id", id == kNoNode ? json() : json(id)},
                 {"pid", getpid()},
                 {"map_version", map->version},
                 {"is_ready", id != kNoNode && map->nodes[id].state == NodeState::kUp},
                 {"has_leader", has_leader},
                 {"disk_error", map_disk_error}};
  status["clocks"] = {{"monotonic_ns", Duration(std::chrono::steady_clock::now().time_since_epoch()).count()},
                      {"wall_ns", Duration(std::chrono::system_clock::now().time_since_epoch()).count()}};
  if (const std::optional<size_t> heap_bytes = get_allocated_heap_bytes()) {
    status["heap"] = {{"allocated_bytes", *heap_bytes}};
  }
  json shards = call_shards([](ShardThread& owner) { return owner.shard->get_status(); });
  for (json& shard : shards) {
    if (json& log = shard["log"]; !log.is_null() && log["disk_error"].get<std::string>().empty()) {
      log["disk_error"] = map_disk_error;
    } else if (!log.is_null()) {
      status["disk_error"] = log["disk_error"];
    }
    add_counters(status["buffers"], shard["buffers"]);
    for (size_t port = 0; port < shard["ports"].size(); ++port) {
      add_counters(status["ports"][port], shard["ports"][port]);
    }
  }
  for (size_t port = 0; port < local_addresses_.size(); ++port) {
    const std::string problem = find_port_problem(local_addresses_[port], down_ports[port]);
    status["ports"][port].update({{"is_up", problem.empty()}, {"problem", problem}});
  }
  if (config_.has_tls()) {
    status["certificate"] = {{"remaining_s", config_.certificate_expiry_time_s - std::time(nullptr)}};
  }
  if (config_.has_archive()) {
    status["archive"] = summarize_archives(shards);
  }
  status["is_leader"] = shards[0].value("is_leader", false);
  status["shards"] = std::move(shards);
  return status;
}

json Node::call_roles(const std::string& name, const json& arguments) {
  return call_shards([name, arguments](ShardThread& owner) { return owner.shard->handle_request(name, arguments); });
}

json Node::call_controller(const std::string& name, const json& arguments, const PeerIdentity& caller) {
  if (config_.role != kControllerRole) {
    throw Error(ExitCode::kBadInput, fmt::format("node {} is not a controller", config_.name));
  }
  const auto promise = std::make_shared<std::promise<AdminReply>>();
  Shard& shard = *shards_.front().shard;
  shard.get_loop().post(
      [=, &shard, request = name == "apply_pipeline" ? complete_pipeline_request(arguments) : arguments] {
        shard.get_controller()->handle_request(name, request, caller,
                                               [promise](AdminReply reply) { promise->set_value(std::move(reply)); });
      });
  AdminReply reply =
      wait_for_result(promise->get_future(), name == "apply_pipeline" || name == "set_indicators" ? 90s : 5s);
  if (reply.status != ExitCode::kSuccess) {
    throw Error(reply.status, reply.body["error"]);
  }
  return std::move(reply.body);
}

void Node::inject_fault(const std::string& name, const json& arguments) {
  if (name == "port") {
    emulator_->apply_port_fault(arguments);
  } else if (name == "peers") {
    emulator_->set_blocked_addresses(list_peer_addresses(arguments, "blocked_nodes"));
  } else if (name == "slow_peers") {
    emulator_->set_slow_addresses(list_peer_addresses(arguments, "nodes"), arguments.at("rate_mbit_s"));
  } else if (name == "reset_connections") {
    emulator_->reset_connections();
  } else if (name == "disk" && config_.has_log()) {
    const DiskFaults faults{from_seconds(arguments.value("delay_ms", 0.0) / 1e3), arguments.value("is_full", false)};
    call_shards([faults](ShardThread& owner) {
      owner.disk->set_faults(faults);
      return nullptr;
    });
  } else if (name != "cost_factor" || call_roles("set_cost_factor", arguments).front().is_null()) {
    throw Error(ExitCode::kBadInput, fmt::format("a node of role {} has no fault {:?}", config_.role, name));
  }
}

std::set<Address> Node::list_peer_addresses(const json& arguments, const std::string& key) {
  const std::vector<std::string> names = arguments.at(key);
  const std::shared_ptr<const ClusterMap> map = get_map();
  std::set<Address> addresses;
  for (const std::string& name : names) {
    const auto node = std::ranges::find(map->nodes.rbegin(), map->nodes.rend(), name, &NodeInfo::name);
    if (node == map->nodes.rend()) {
      throw Error(ExitCode::kBadInput, fmt::format("{} names {:?}, which is not a node", key, name));
    }
    for (const Endpoint& endpoint : node->shards) {
      addresses.insert(endpoint.begin(), endpoint.end());
    }
  }
  return addresses;
}

void Node::request_drain() {
  agent_thread_.submit([this] { agent_->request_drain(); });
}

bool Node::are_controllers_stopped() {
  return wait_for_result(agent_thread_.submit([this] { return agent_->are_controllers_stopped(); }));
}

}  // namespace eagerpipe
