#include "cluster/local_layout.h"

#include <algorithm>
#include <fstream>
#include <random>

#include <fmt/format.h>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "cluster/cluster_init.h"
#include "node/node_config.h"
#include "runtime/socket_address.h"

namespace eagerpipe {
namespace {

std::string read_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

constexpr size_t kDefaultPortCount = 4;
constexpr size_t kSeedsPerRole = 3;

/// Hands out TCP ports on a random address of 127.0.0.0/8. With an address of its own, a cluster finds its ports free
/// at every restart, and clusters that start at the same time need no coordination.
class AddressAllocator {
 public:
  AddressAllocator() {
    std::random_device random;
    host_ = fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
  }

  /// For an address that may be another machine's, so every machine must choose the same ports without probing them.
  explicit AddressAllocator(std::string host) : host_(std::move(host)), is_probing_(false) {}

  const std::string& get_host() const { return host_; }

  /// Returns the first of `count` consecutive ports.
  Address allocate(size_t count = 1) {
    for (size_t free_count = 0; free_count < count; ++next_port_) {
      if (next_port_ == kEndPort) {
        throw Error(ExitCode::kFailure, fmt::format("{} has too few free TCP ports for this cluster", host_));
      }
      free_count = !is_probing_ || is_free(next_port_) ? free_count + 1 : 0;
    }
    return {host_, static_cast<uint16_t>(next_port_ - count)};
  }

 private:
  /// Linux's ephemeral ports start here.
  static constexpr uint16_t kEndPort = 32768;

  /// Another program may listen on a port of every address.
  bool is_free(uint16_t tcp_port) const {
    const SocketAddress address = parse_address({host_, tcp_port});
    const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    return bind(probe.get(), address.get(), address.size) == 0;
  }

  std::string host_;
  bool is_probing_ = true;
  uint16_t next_port_ = 12000;
};

class LayoutBuilder {
 public:
  LayoutBuilder(const std::filesystem::path& directory, const LocalClusterSpec& spec)
      : directory_(directory), spec_(spec), allocators_(spec.hosts.begin(), spec.hosts.end()) {
    allocators_.resize(std::max<size_t>(allocators_.size(), 1));
  }

  std::vector<LocalProcess> build() {
    init_ = {.pipeline = spec_.pipeline,
             .partition_count = spec_.partition_count,
             .is_tls_enabled = spec_.is_tls_enabled,
             .secret = spec_.secret,
             .authority = spec_.authority};
    for (size_t index = 0; index < spec_.get_role(std::string(kControllerRole)).node_count; ++index) {
      AddressAllocator& addresses = allocators_[index % allocators_.size()];
      LocalProcess& member = add_process(std::string(kEtcdRole), index, addresses.allocate());
      member.peer_url = format_url(addresses.allocate(), spec_.is_tls_enabled);
      etcd_urls_.push_back(member.admin_url);
    }
    for (const std::string& role : spec_.list_roles()) {
      const RoleSpec role_spec = spec_.get_role(role);
      for (size_t index = 0; index < role_spec.node_count; ++index) {
        add_node(role, role_spec, index);
      }
    }
    init_cluster(directory_, init_);
    if (spec_.is_tls_enabled) {
      // etcd also checks a peer's source address.
      issue_certificate(directory_, "node", {allocators_.at(spec_.host_index).get_host(), "127.0.0.1"},
                        /*replaces_files=*/true);
    }
    write_node_configs();
    return processes_;
  }

 private:
  LocalProcess& add_process(const std::string& role, size_t index, const Address& admin_address) {
    const std::string name = format_node_name(role, index);
    return processes_.emplace_back(LocalProcess{.name = name,
                                                .role = role,
                                                .data_directory = get_data_path(directory_, name),
                                                .admin_url = format_url(admin_address, spec_.is_tls_enabled)});
  }

  void add_node(const std::string& role, const RoleSpec& role_spec, size_t index) {
    std::vector<double> rates = role_spec.port_rates_mbit_s;
    Endpoint endpoint(rates.empty() ? (role == kControllerRole ? 1 : kDefaultPortCount) : rates.size());
    // The controllers come first, so each is beside its etcd member.
    const std::string name = format_node_name(role, index);
    const size_t host_number =
        host_numbers_.try_emplace(spec_.list_host_nodes(name).front(), host_numbers_.size()).first->second;
    AddressAllocator& addresses = allocators_[host_number % allocators_.size()];
    std::ranges::generate(endpoint, [&] { return addresses.allocate(role_spec.shard_count); });
    const Address admin_address = addresses.allocate();
    const LocalProcess& process = add_process(role, index, admin_address);
    toml::table& document = documents_[process.name] = toml::table{
        {"node", toml::table{{"name", process.name},
                             {"role", role},
                             {"cluster_file", to_relative_path(kClusterFile)},
                             {"data_directory", get_data_path("..", process.name).string()},
                             {"shard_count", int64_t(role_spec.shard_count)},
                             {"transfer_buffer_limit_bytes", int64_t(role_spec.transfer_buffer_limit_bytes)}}},
        {"network", toml::table{{"bind", to_toml_array(endpoint)}}},
        {"admin", toml::table{{"bind", format_address(admin_address)}}}};
    if (!rates.empty() || role_spec.port_delay_ms > 0) {
      rates.resize(endpoint.size());
      document.insert("emulator", toml::table{{"port_rates_mbit_s", to_toml_array(rates)},
                                              {"port_delay_ms", role_spec.port_delay_ms}});
    }
    if (const std::string label = spec_.get_host_label(name); !label.empty()) {
      document["node"].as_table()->insert("host", label);
      if (toml::table* emulator = document["emulator"].as_table()) {
        emulator->insert("port_file", (spec_.port_directory / (label + ".ports")).string());
      }
    }
    if (spec_.is_tls_enabled) {
      document.insert("tls", toml::table{{"ca_file", to_relative_path(kAuthorityFile)},
                                         {"certificate_file", to_relative_path(kLocalCertificateFile)},
                                         {"key_file", to_relative_path(kLocalKeyFile)}});
    }
    if (role == kControllerRole) {
      add_controller_tables(document, index);
      init_.controllers.push_back(endpoint.front());
      init_.client.controller_urls.push_back(process.admin_url);
    } else if (role == kIngressRole || role == kSinkRole) {
      document.insert("log", toml::table{{"limit_bytes", int64_t(role_spec.log_limit_bytes)}});
      if (index < kSeedsPerRole) {
        init_.client.seeds.push_back(endpoint);
        init_.client.node_urls.push_back(process.admin_url);
      }
    }
    for (const auto* settings : {&spec_.settings, &role_spec.settings}) {
      for (const std::string& assignment : *settings) {
        apply_assignment(document, assignment);
      }
    }
    if (role == kIngressRole) {
      init_.client.congestion_control =
          document.at_path("network.congestion_control").value_or(kDefaultCongestionControl);
    }
  }

  void add_controller_tables(toml::table& document, size_t index) const {
    int64_t node_count = 0;
    for (const std::string& role : spec_.list_roles()) {
      node_count += spec_.get_role(role).node_count;
    }
    std::vector<std::string> urls = etcd_urls_;
    std::ranges::rotate(urls, urls.begin() + index);
    document.insert("etcd", toml::table{{"urls", to_toml_array(urls)}});
    document.insert("controller", toml::table{{"initial_map_file", to_relative_path(kInitialMapFile)},
                                              {"expected_node_count", node_count}});
  }

  void write_node_configs() const {
    for (const auto& [name, document] : documents_) {
      const std::filesystem::path path = get_config_path(directory_, name);
      create_durable_directory(path.parent_path());
      ConfigReader reader(document, path);
      read_node_config(reader);
      write_private_file(path, format_toml(document) + "\n");
    }
  }

  static std::string to_relative_path(const char* file) { return std::string("../") + file; }

  const std::filesystem::path& directory_;
  const LocalClusterSpec& spec_;
  std::vector<AddressAllocator> allocators_;
  /// By the first of each host's nodes, in the order in which they were added.
  std::map<std::string, size_t> host_numbers_;
  ClusterInitOptions init_;
  std::vector<std::string> etcd_urls_;
  std::vector<LocalProcess> processes_;
  std::map<std::string, toml::table> documents_;
};

void check_roles(const LocalClusterSpec& spec) {
  const std::vector<std::string> roles = spec.list_roles();
  for (const auto& [name, role] : spec.roles) {
    if (std::ranges::count(roles, name) == 0) {
      throw Error(ExitCode::kBadConfiguration, fmt::format("role {} is not one of {}", name, fmt::join(roles, ", ")));
    }
  }
  spec.check_shared_hosts();
  for (const std::string& name : roles) {
    const size_t min_count = name == kIngressRole || name == kSinkRole ? 2 : 1;
    if (const size_t count = spec.get_role(name).node_count; count < min_count) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("nodes.{}.count = {} is invalid; expected at least {}", name, count, min_count));
    }
  }
}

}  // namespace

std::vector<LocalProcess> write_local_layout(const std::filesystem::path& directory, const LocalClusterSpec& spec) {
  check_roles(spec);
  require_no_cluster(directory);
  try {
    return LayoutBuilder(directory, spec).build();
  } catch (const Error&) {
    // Without these files the directory is not a cluster, so a corrected configuration can use it.
    for (const char* file : kClusterFiles) {
      std::filesystem::remove(directory / file);
    }
    throw;
  }
}

std::vector<LocalProcess> read_process_file(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kProcessFile;
  std::vector<LocalProcess> processes;
  try {
    const auto document = nlohmann::json::parse(read_file(path));
    // After a reboot, another process can have the same pid and start time.
    const bool is_same_boot = document.value("boot_id", read_boot_id()) == read_boot_id();
    for (const nlohmann::json& entry : document.at("nodes")) {
      processes.push_back({.name = entry.at("name"),
                           .role = entry.at("role"),
                           .pid = entry.at("pid"),
                           .data_directory = get_data_path(directory, entry.at("name")),
                           .admin_url = entry.at("admin_url"),
                           .peer_url = entry.value("peer_url", ""),
                           .start_ticks = is_same_boot ? entry.at("start_ticks").get<uint64_t>() : 0});
    }
  } catch (const nlohmann::json::exception& error) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("{}: {}", path.string(), error.what()));
  }
  return processes;
}

void write_process_file(const std::filesystem::path& directory, const std::vector<LocalProcess>& processes) {
  nlohmann::ordered_json nodes = nlohmann::ordered_json::array();
  for (const LocalProcess& process : processes) {
    nodes.push_back({{"name", process.name},
                     {"role", process.role},
                     {"pid", process.pid},
                     {"data_directory", process.data_directory.string()},
                     {"admin_url", process.admin_url},
                     {"start_ticks", process.start_ticks}});
    if (!process.peer_url.empty()) {
      nodes.back()["peer_url"] = process.peer_url;
    }
  }
  write_private_file(directory / kProcessFile,
                     nlohmann::ordered_json{{"boot_id", read_boot_id()}, {"nodes", nodes}}.dump(2) + "\n");
}

}  // namespace eagerpipe
