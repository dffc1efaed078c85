#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "protocol/pipeline_spec.h"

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
  /// KEY=VALUE node settings, applied after those of the cluster.
  std::vector<std::string> settings;
};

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
  /// For a benchmark on several machines, without TLS: their IP addresses, over which the nodes are dealt in turn. With
  /// equal specs and the same `secret`, each machine creates the files of the same cluster.
  std::vector<std::string> hosts;
  /// Random if empty.
  std::string secret;

  /// The controller, then the data path in order.
  std::vector<std::string> list_roles() const;
  RoleSpec get_role(const std::string& name) const;
};

/// Reads the file of `up --config`. Throws Error (kBadConfiguration).
LocalClusterSpec read_local_cluster_spec(const std::filesystem::path& path);

}  // namespace eagerpipe
