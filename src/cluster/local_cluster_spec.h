#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/pipeline_spec.h"
#include "runtime/certificates.h"

namespace eagerpipe {

/// Per role.
inline constexpr size_t kMaxLocalNodeCount = 500;

struct RoleSpec {
  size_t node_count = 3;
  size_t shard_count = 1;
  /// One per port. If it is empty, a node has four ports and no emulator, and refuses fault requests. 0 is an emulated
  /// port without a rate limit.
  std::vector<double> port_rates_mbit_s;
  double port_delay_ms = 0;
  uint64_t transfer_buffer_limit_bytes = 256U << 20;
  uint64_t log_limit_bytes = 1U << 30;
  /// A configuration file has set these two.
  bool has_buffer_limit = false;
  bool has_log_limit = false;
  /// KEY=VALUE node settings, applied after those of the cluster.
  std::vector<std::string> settings;
  /// Node i runs on the host of that role's node i, if there is one. All nodes then have that role's ports. Empty says
  /// that the role has its own hosts, also where `up` would share them.
  std::optional<std::string> shares_hosts_with;
};

inline std::string format_node_name(std::string_view role, size_t index) {
  return std::string(role) + '-' + std::to_string(index);
}

/// A cluster on one machine.
struct LocalClusterSpec {
  PipelineSpec pipeline = make_default_pipeline();
  /// For "ingress", "sink" and each stage's role, unless `roles` has it.
  RoleSpec default_role;
  /// "controller" is the controllers, each with an etcd member. Without that entry there are three, with one port.
  std::map<std::string, RoleSpec> roles;
  size_t partition_count = 4096;
  /// KEY=VALUE settings of every node.
  std::vector<std::string> settings;
  /// Encrypts links and the admin API, although they use loopback.
  bool is_tls_enabled = false;
  /// Gets the `emulator.port_file` of each shared host. If it is empty, they are beside the nodes' configuration files.
  std::filesystem::path port_directory;
  /// For a benchmark on several machines: their IP addresses, over which the nodes' hosts are dealt in turn. With equal
  /// specs, `secret` and `authority`, each machine creates the files of the same cluster.
  std::vector<std::string> hosts;
  /// The element of `hosts` that is this machine.
  size_t host_index = 0;
  /// These two are random if they are empty.
  std::string secret;
  Certificate authority;

  /// The controller, then the data path in order.
  std::vector<std::string> list_roles() const;
  RoleSpec get_role(const std::string& name) const;
  /// The names of all nodes on the host of the node `name`. The first is the one whose role the others name in
  /// `shares_hosts_with`.
  std::vector<std::string> list_host_nodes(const std::string& name) const;
  /// The `node.host` of the node `name`; empty if it has its host to itself.
  std::string get_host_label(const std::string& name) const;
  /// Throws Error (kBadConfiguration) unless each `shares_hosts_with` joins two roles of the data path, and names one
  /// with its own hosts.
  void check_shared_hosts() const;
};

/// Reads the file of `up --config`. Throws Error (kBadConfiguration).
LocalClusterSpec read_local_cluster_spec(const std::filesystem::path& path);

}  // namespace eagerpipe
