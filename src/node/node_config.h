#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "access/credentials.h"
#include "archive/archive_settings.h"
#include "config/config_reader.h"
#include "controller/controller.h"
#include "controller/etcd_client.h"
#include "ingress/ingress_role.h"
#include "replication/log_shard.h"
#include "runtime/link_emulator.h"
#include "runtime/tcp_network.h"
#include "runtime/tls_network.h"
#include "sink/sink_role.h"
#include "worker/worker_role.h"

namespace eagerpipe {

inline constexpr size_t kMaxShardCount = 256;
inline constexpr size_t kMaxPortCount = 8;

inline std::string format_url(const Address& address, bool has_tls) {
  return (has_tls ? "https://" : "http://") + format_address(address);
}

/// What every node of a cluster shares: the file cluster.toml that `cluster init` writes.
struct ClusterIdentity {
  uint64_t id = 0;
  std::string secret;
  std::vector<Endpoint> controllers;
  /// False if a release before 0.4.0 has created the cluster. A mistyped identifier can then pass for one of its own.
  bool has_checked_credential_ids = false;
  /// Those that `secret rotate` has added, oldest first.
  std::vector<std::string> rotated_secrets;

  CredentialAuthority create_authority() const { return CredentialAuthority(secret, rotated_secrets); }
};

ClusterIdentity read_cluster_identity(const std::filesystem::path& path);
std::string format_cluster_identity(const ClusterIdentity& identity);

/// Its capacity is four checkpoints of a stream at the default limits of the built-in stages.
inline constexpr uint64_t kDefaultIngressLogBytes = 4ULL << 30;
/// The rest of that log is rarely used, and writing it would quadruple the time of a node's first start.
inline constexpr uint64_t kDefaultIngressPreallocationBytes = 1ULL << 30;
/// One tap may hold about a third of the input reserve, and 5 Gb/s over a round trip of 40 ms need 25 MB of credit.
inline constexpr uint64_t kDefaultIngressBufferBytes = 512ULL << 20;

/// docs/configuration.md describes each key.
struct NodeConfig {
  std::string name;
  std::string role;
  std::string zone;
  std::string host;
  ClusterIdentity cluster;
  std::filesystem::path cluster_file;
  std::filesystem::path data_directory;
  uint64_t shard_count = 1;
  uint64_t transfer_buffer_limit_bytes = 256U << 20;
  /// Spares a load surge the page faults, which stop shards for so long that admission refuses chunks. An idle node
  /// then occupies its whole buffer limit. See journal/memory.md.
  bool is_memory_preallocated = true;
  Duration drain_timeout = 30s;

  /// The addresses of shard 0, one per network port. Shard N adds N to the TCP ports.
  Endpoint bind_addresses;
  Endpoint advertised_addresses;
  std::string congestion_control = kDefaultCongestionControl;
  Address admin_bind_address;
  Address admin_advertised_address;
  TlsFiles tls;
  /// Seconds since 1970; 0 without TLS.
  int64_t certificate_expiry_time_s = 0;

  /// For a controller. The map has version 0.
  ClusterMap initial_map;
  EtcdConfig etcd;

  EmulatorSettings emulator;
  TransportSettings transport;
  RoutingSettings routing;
  LogSettings log;
  ArchiveSettings archive;
  IngressSettings ingress;
  WorkerSettings worker;
  SinkSettings sink;
  ControllerSettings controller;

  /// The settings that have defaults.
  void visit_settings(SettingVisitor& visitor);
  std::filesystem::path get_indicator_directory() const { return data_directory / "indicators"; }
  bool has_log() const { return role == kIngressRole || role == kSinkRole; }
  bool has_archive() const { return role == kIngressRole && archive.is_enabled(); }
  bool has_stage() const { return !has_log() && role != kControllerRole; }
  bool has_tls() const { return !tls.authority.empty(); }
  Endpoint get_bind_endpoint(size_t shard_index) const;
  Endpoint get_advertised_endpoint(size_t shard_index) const;
  /// This node's entry in the map.
  NodeInfo describe(uint64_t incarnation) const;
};

/// Also reads the files that the configuration names. Throws Error (kBadConfiguration).
NodeConfig read_node_config(ConfigReader& reader);

}  // namespace eagerpipe
