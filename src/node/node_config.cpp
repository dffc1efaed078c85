#include "node/node_config.h"

#include <algorithm>
#include <charconv>
#include <set>

#include <fmt/format.h>

#include "access/client_config.h"
#include "access/credentials.h"
#include "access/http_client.h"
#include "base/files.h"
#include "node/environment_checks.h"
#include "routing/map_transfer.h"
#include "runtime/socket_address.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinSecretLength = 32;

Endpoint offset_tcp_ports(Endpoint endpoint, size_t offset) {
  for (Address& address : endpoint) {
    address.tcp_port += offset;
  }
  return endpoint;
}

void read_name(ConfigReader& reader, std::string_view key, std::string& name) {
  reader.visit(key, name);
  if (!is_valid_name(name)) {
    reader.reject(key, "1 to 64 letters, digits, '_' or '-'");
  }
}

std::filesystem::path read_required_path(ConfigReader& reader, std::string_view key) {
  std::filesystem::path path;
  reader.visit(key, path);
  if (path.empty()) {
    reader.reject(key, "a path");
  }
  return path;
}

/// `table` is "network" or "admin".
void check_listener(ConfigReader& reader, const std::string& table, const Endpoint& bound, const Endpoint& advertised,
                    const NodeConfig& config) {
  bool is_plaintext_allowed = false;
  reader.visit(table + ".allow_plaintext", is_plaintext_allowed);
  for (const Address& address : bound) {
    const SocketAddress resolved = resolve_address(address);
    if (resolved.is_error_temporary) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("cannot resolve {} of {}.bind: {}", address.host, table, resolved.error));
    }
    if (resolved.error != nullptr) {
      reader.reject(table + ".bind", fmt::format("a local address, but {}: {}", address.host, resolved.error));
    }
    if (!is_loopback_host(resolved.to_address().host) && !config.has_tls() && !is_plaintext_allowed) {
      reader.reject(table + ".bind", fmt::format("a loopback address; to listen beyond loopback, configure [tls], or "
                                                 "on a private network set {}.allow_plaintext = true",
                                                 table));
    }
  }
  if (advertised.size() != bound.size()) {
    reader.reject(table + ".advertise", fmt::format("as many addresses as {}.bind has", table));
  }
  if (std::ranges::any_of(advertised, is_wildcard_host, &Address::host)) {
    throw Error(
        ExitCode::kBadConfiguration,
        fmt::format("{0}.bind is a wildcard address, so {0}.advertise must give one that peers can use", table));
  }
}

void check_distinct_listeners(ConfigReader& reader, const NodeConfig& config) {
  std::set<Address> addresses{config.admin_bind_address};
  for (size_t shard_index = 0; shard_index < config.shard_count; ++shard_index) {
    for (const Address& address : config.get_bind_endpoint(shard_index)) {
      if (!addresses.insert(address).second) {
        reader.reject("network.bind",
                      fmt::format("distinct addresses for each port, each shard and admin.bind, but {} is used twice",
                                  format_address(address)));
      }
    }
  }
}

void read_listeners(ConfigReader& reader, NodeConfig& config) {
  if (reader.get_document().contains("tls")) {
    config.tls = {read_required_path(reader, "tls.ca_file"), read_required_path(reader, "tls.certificate_file"),
                  read_required_path(reader, "tls.key_file")};
    for (const auto& path : {config.tls.authority, config.tls.certificate, config.tls.private_key}) {
      read_file(path);
    }
    config.certificate_expiry_time_s = verify_certificate(config.tls);
  }
  reader.visit("network.bind", config.bind_addresses);
  const auto has_room = [&](const Address& address) { return address.tcp_port + config.shard_count <= 1U << 16; };
  if (config.bind_addresses.empty() || config.bind_addresses.size() > kMaxPortCount ||
      !std::ranges::all_of(config.bind_addresses, has_room)) {
    reader.reject("network.bind", fmt::format("1 to {} addresses, each with a TCP port per shard", kMaxPortCount));
  }
  config.advertised_addresses = config.bind_addresses;
  reader.visit("network.advertise", config.advertised_addresses);
  check_listener(reader, "network", config.bind_addresses, config.advertised_addresses, config);

  reader.require("admin.bind");
  reader.visit("admin.bind", config.admin_bind_address);
  config.admin_advertised_address = config.admin_bind_address;
  reader.visit("admin.advertise", config.admin_advertised_address);
  check_listener(reader, "admin", {config.admin_bind_address}, {config.admin_advertised_address}, config);
  check_distinct_listeners(reader, config);

  config.emulator.visit_settings(reader);
  if (reader.get_document().contains("emulator") &&
      config.emulator.port_rates_mbit_s.size() != config.bind_addresses.size()) {
    reader.reject("emulator.port_rates_mbit_s", "one rate for each address in network.bind");
  }
}

void read_controller(ConfigReader& reader, NodeConfig& config) {
  if (config.shard_count != 1) {
    reader.reject("node.shard_count", "1 for a controller");
  }
  reader.visit("etcd.urls", config.etcd.urls);
  const auto is_url = [&](const std::string& url) {
    return parse_server_url(url) && (url.starts_with("http://") || config.has_tls());
  };
  if (config.etcd.urls.empty() || !std::ranges::all_of(config.etcd.urls, is_url)) {
    reader.reject("etcd.urls", "a list of http:// URLs, or of https:// URLs if [tls] is configured, without a path");
  }
  config.etcd.tls = config.tls;
  const std::string content = read_file(read_required_path(reader, "controller.initial_map_file"));
  try {
    config.initial_map = *apply_map_update({}, to_bytes(content));
  } catch (const FormatError& error) {
    reader.reject("controller.initial_map_file", fmt::format("the file that `cluster init` wrote ({})", error.what()));
  }
  if (config.initial_map.cluster_id != config.cluster.id) {
    reader.reject("controller.initial_map_file", "a map of the cluster that node.cluster_file describes");
  }
}

}  // namespace

ClusterIdentity read_cluster_identity(const std::filesystem::path& path) {
  ConfigReader reader(path);
  ClusterIdentity identity;
  std::string id;
  reader.visit("id", id);
  if (std::from_chars(id.data(), id.data() + id.size(), identity.id, 16).ec != std::errc{}) {
    reader.reject("id", "16 hexadecimal digits");
  }
  reader.visit("secret", identity.secret);
  if (identity.secret.size() < kMinSecretLength) {
    reader.reject("secret", fmt::format("at least {} characters", kMinSecretLength));
  }
  reader.visit("rotated_secrets", identity.rotated_secrets);
  if (std::ranges::any_of(identity.rotated_secrets,
                          [](const std::string& text) { return text.size() < kMinSecretLength; })) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("{}: each of rotated_secrets needs at least {} characters",
                                                         path.string(), kMinSecretLength));
  }
  std::vector<Address> controllers;
  reader.visit("controllers", controllers);
  if (controllers.empty()) {
    reader.reject("controllers", "at least one HOST:PORT");
  }
  for (const Address& address : controllers) {
    identity.controllers.push_back({address});
  }
  reader.visit("checked_credential_ids", identity.has_checked_credential_ids);
  reader.reject_unread_keys();
  return identity;
}

std::string format_cluster_identity(const ClusterIdentity& identity) {
  toml::array controllers;
  for (const Endpoint& endpoint : identity.controllers) {
    controllers.push_back(format_address(endpoint.front()));
  }
  return format_toml(toml::table{{"id", fmt::format("{:016x}", identity.id)},
                                 {"secret", identity.secret},
                                 {"rotated_secrets", to_toml_array(identity.rotated_secrets)},
                                 {"controllers", controllers},
                                 {"checked_credential_ids", identity.has_checked_credential_ids}}) +
         "\n";
}

void NodeConfig::visit_settings(SettingVisitor& visitor) {
  visitor.visit("node.shard_count", shard_count, 1, kMaxShardCount);
  const uint64_t min_limit_bytes = shard_count * BufferPool::kMinLimitBytes;
  transfer_buffer_limit_bytes = std::max(transfer_buffer_limit_bytes, min_limit_bytes);
  visitor.visit("node.transfer_buffer_limit_bytes", transfer_buffer_limit_bytes, min_limit_bytes, UINT64_MAX);
  visitor.visit("node.preallocate_memory", is_memory_preallocated);
  visitor.visit("node.drain_timeout_s", drain_timeout);
  visitor.visit("network.congestion_control", congestion_control);
  transport.visit_settings(visitor);
  routing.visit_settings(visitor);
  log.visit_settings(visitor);
  archive.visit_settings(visitor);
  ingress.visit_settings(visitor);
  worker.visit_settings(visitor);
  sink.visit_settings(visitor);
  controller.visit_settings(visitor);
}

Endpoint NodeConfig::get_bind_endpoint(size_t shard_index) const {
  return offset_tcp_ports(bind_addresses, shard_index);
}

Endpoint NodeConfig::get_advertised_endpoint(size_t shard_index) const {
  return offset_tcp_ports(advertised_addresses, shard_index);
}

NodeInfo NodeConfig::describe(uint64_t incarnation) const {
  NodeInfo node{.name = name, .role = role, .zone = zone, .host = host, .incarnation = incarnation};
  for (size_t index = 0; index < shard_count; ++index) {
    node.shards.push_back(get_advertised_endpoint(index));
  }
  node.admin_url = format_url(admin_advertised_address, has_tls());
  return node;
}

NodeConfig read_node_config(ConfigReader& reader) {
  NodeConfig config;
  read_name(reader, "node.name", config.name);
  read_name(reader, "node.role", config.role);
  reader.visit("node.zone", config.zone);
  reader.visit("node.host", config.host);
  config.cluster_file = read_required_path(reader, "node.cluster_file");
  config.cluster = read_cluster_identity(config.cluster_file);
  config.data_directory = read_required_path(reader, "node.data_directory");
  if (config.role == kIngressRole) {
    config.log.limit_bytes = kDefaultIngressLogBytes;
    config.transfer_buffer_limit_bytes = kDefaultIngressBufferBytes;
    if (!reader.get_document().at_path("log.limit_bytes")) {
      config.log.preallocation_limit_bytes = kDefaultIngressPreallocationBytes;
    }
  }
  config.visit_settings(reader);
  check_congestion_control(reader, "network.congestion_control", config.congestion_control);
  read_listeners(reader, config);
  if (config.role == kControllerRole) {
    read_controller(reader, config);
  }
  reader.reject_unread_keys();
  return config;
}

}  // namespace eagerpipe
