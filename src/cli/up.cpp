#include <cstring>

#include <fmt/core.h>

#include "base/diagnostics.h"
#include "base/error.h"
#include "base/files.h"
#include "cli/commands.h"
#include "cluster/local_cluster.h"
#include "node/node_config.h"
#include "routing/cluster_map.h"
#include "runtime/stop_signals.h"

namespace eagerpipe {
namespace {

constexpr Duration kStartTimeout = 120s;

struct UpOptions {
  std::filesystem::path directory;
  std::filesystem::path config_path;
  size_t nodes_per_role = 0;
  std::vector<std::string> settings;
  bool is_detached = false;
};

/// The first stage runs on the ingress hosts, unless the configuration gives it other hosts or ports.
void share_ingress_hosts(LocalClusterSpec& spec) {
  const std::string& name = spec.pipeline.stages.front().role;
  RoleSpec role = spec.get_role(name);
  const RoleSpec ingress = spec.get_role(std::string(kIngressRole));
  const bool has_shared_hosts =
      std::ranges::any_of(spec.roles, [](const auto& entry) { return entry.second.shares_hosts_with.has_value(); });
  if (!has_shared_hosts && role.port_rates_mbit_s == ingress.port_rates_mbit_s &&
      role.port_delay_ms == ingress.port_delay_ms) {
    role.shares_hosts_with = kIngressRole;
    spec.roles[name] = std::move(role);
  }
}

LocalClusterSpec make_spec(const UpOptions& options) {
  LocalClusterSpec spec =
      options.config_path.empty() ? LocalClusterSpec{} : read_local_cluster_spec(options.config_path);
  // A local cluster is for trying things out, so its nodes take only the disk space and memory that they need.
  spec.settings.insert(spec.settings.begin(), {"log.preallocate=false", "node.preallocate_memory=false"});
  spec.settings.insert(spec.settings.end(), options.settings.begin(), options.settings.end());
  RoleSpec ingress = spec.get_role(std::string(kIngressRole));
  if (!ingress.has_log_limit) {
    ingress.log_limit_bytes = kDefaultIngressLogBytes;
  }
  if (!ingress.has_buffer_limit) {
    ingress.transfer_buffer_limit_bytes = kDefaultIngressBufferBytes;
  }
  spec.roles[std::string(kIngressRole)] = std::move(ingress);
  for (const std::string& name : spec.list_roles()) {
    if (options.nodes_per_role > 0 && name != kControllerRole) {
      RoleSpec role = spec.get_role(name);
      role.node_count = std::max<size_t>(options.nodes_per_role, name == kIngressRole || name == kSinkRole ? 2 : 1);
      spec.roles[name] = std::move(role);
    }
  }
  share_ingress_hosts(spec);
  return spec;
}

/// Two commands that start or stop the same cluster take turns.
FileDescriptor lock_cluster_directory(const std::filesystem::path& directory) {
  FileDescriptor lock = lock_directory(directory, LockMode::kWait);
  if (!lock.is_valid()) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("--cluster {}: {}", directory.string(), std::strerror(errno)));
  }
  return lock;
}

void run_up(const UpOptions& options) {
  const LocalClusterSpec spec = make_spec(options);
  std::filesystem::create_directories(options.directory);
  FileDescriptor lock = lock_cluster_directory(options.directory);
  const StopSignals signals;
  if (!LocalCluster::exists(options.directory)) {
    LocalCluster::create(options.directory, spec);
  } else if (!options.config_path.empty() || !options.settings.empty() || options.nodes_per_role > 0) {
    print_diagnostic("{} exists, so it keeps its topology and settings\n", options.directory.string());
  }
  LocalCluster cluster(options.directory, {.is_bound_to_parent = !options.is_detached});
  cluster.start_all(kStartTimeout, [&] { return signals.wait_for(0s) != 0; });
  print_diagnostic("the cluster in {} is ready, with {} processes\n", options.directory.string(),
                   cluster.get_processes().size());
  if (options.is_detached) {
    return;
  }
  lock = FileDescriptor();
  print_diagnostic("Ctrl-C stops it\n");
  const auto is_running = [&](const LocalProcess& process) { return cluster.is_running(process.name); };
  while (signals.wait_for(200ms) == 0) {
    if (std::ranges::none_of(cluster.get_processes(), is_running)) {
      return;
    }
  }
  cluster.stop_all();
}

void add_up_command(CLI::App& app) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App* const command = app.add_subcommand("up", "Start a cluster on this machine, or its stopped processes");
  command->add_option("--cluster", options->directory, "Directory for all configuration and data")->required();
  command->add_option("--config", options->config_path, "TOML file with the topology, pipeline and node settings");
  command->add_option("--nodes-per-role", options->nodes_per_role, "Default: 3. Ingress and sink get at least 2")
      ->check(CLI::Range(size_t{1}, kMaxLocalNodeCount));
  command->add_option("--set", options->settings, "KEY=VALUE: a setting of every node");
  command->add_flag("--detach", options->is_detached, "Return when the cluster is ready");
  command->footer("Example: eagerpipe up --cluster /tmp/demo --detach");
  command->callback([options] { run_up(*options); });
}

void add_down_command(CLI::App& app) {
  const auto directory = std::make_shared<std::filesystem::path>();
  CLI::App* const command = app.add_subcommand("down", "Stop a cluster that `up` started, and keep its data");
  command->add_option("--cluster", *directory, "The cluster's directory")->required();
  command->callback([directory] {
    const FileDescriptor lock = lock_cluster_directory(*directory);
    LocalCluster(*directory, {}).stop_all();
  });
}

const CommandRegistration kUpRegistration(add_up_command);
const CommandRegistration kDownRegistration(add_down_command);

}  // namespace
}  // namespace eagerpipe
