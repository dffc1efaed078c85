#include "cluster/local_cluster_spec.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "cluster/cluster_init.h"
#include "node/node_config.h"
#include "pipeline/pipeline_config.h"

namespace eagerpipe {
namespace {

void read_role(ConfigReader& reader, const std::string& prefix, RoleSpec& role) {
  reader.visit(prefix + "count", role.node_count, 1, kMaxLocalNodeCount);
  reader.visit(prefix + "shard_count", role.shard_count, 1, kMaxShardCount);
  reader.visit(prefix + "port_rates_mbit_s", role.port_rates_mbit_s);
  if (role.port_rates_mbit_s.size() > kMaxPortCount) {
    reader.reject(prefix + "port_rates_mbit_s", "at most " + std::to_string(kMaxPortCount) + " rates");
  }
  reader.visit(prefix + "port_delay_ms", role.port_delay_ms);
  reader.visit(prefix + "transfer_buffer_limit_bytes", role.transfer_buffer_limit_bytes, BufferPool::kMinLimitBytes,
               UINT64_MAX);
  reader.visit(prefix + "log_limit_bytes", role.log_limit_bytes, LogSettings::kMinShardLimitBytes, UINT64_MAX);
  role.has_buffer_limit |= static_cast<bool>(reader.get_document().at_path(prefix + "transfer_buffer_limit_bytes"));
  role.has_log_limit |= static_cast<bool>(reader.get_document().at_path(prefix + "log_limit_bytes"));
}

const RoleSpec& get_declared_role(const LocalClusterSpec& spec, const std::string& name) {
  static const RoleSpec kControllers;
  const auto role = spec.roles.find(name);
  return role != spec.roles.end() ? role->second : (name == kControllerRole ? kControllers : spec.default_role);
}

}  // namespace

std::vector<std::string> LocalClusterSpec::list_roles() const {
  std::vector<std::string> names = {std::string(kControllerRole), std::string(kIngressRole)};
  for (const StageSpec& stage : pipeline.stages) {
    names.push_back(stage.role);
  }
  names.emplace_back(kSinkRole);
  return names;
}

RoleSpec LocalClusterSpec::get_role(const std::string& name) const {
  RoleSpec role = get_declared_role(*this, name);
  if (const std::string owner_name = role.shares_hosts_with.value_or(""); !owner_name.empty()) {
    const RoleSpec& owner = get_declared_role(*this, owner_name);
    role.port_rates_mbit_s = owner.port_rates_mbit_s;
    role.port_delay_ms = owner.port_delay_ms;
  }
  return role;
}

std::vector<std::string> LocalClusterSpec::list_host_nodes(const std::string& name) const {
  const size_t separator_index = name.rfind('-');
  const std::string role_name = name.substr(0, separator_index);
  size_t index = 0;
  if (!absl::SimpleAtoi(name.substr(separator_index + 1), &index)) {
    return {name};
  }
  std::string owner_name = get_declared_role(*this, role_name).shares_hosts_with.value_or("");
  if (owner_name.empty()) {
    owner_name = role_name;
  } else if (index >= get_declared_role(*this, owner_name).node_count) {
    return {name};
  }
  std::vector<std::string> names = {format_node_name(owner_name, index)};
  for (const auto& [other_name, other] : roles) {
    if (other.shares_hosts_with == owner_name && index < other.node_count) {
      names.push_back(format_node_name(other_name, index));
    }
  }
  return names;
}

std::string LocalClusterSpec::get_host_label(const std::string& name) const {
  const std::vector<std::string> names = list_host_nodes(name);
  return names.size() > 1 ? "host-" + names.front() : "";
}

void LocalClusterSpec::check_shared_hosts() const {
  std::vector<std::string> owner_names = list_roles();
  std::erase_if(owner_names, [this](const std::string& name) {
    return name == kControllerRole || !get_declared_role(*this, name).shares_hosts_with.value_or("").empty();
  });
  for (const auto& [name, role] : roles) {
    const std::string owner_name = role.shares_hosts_with.value_or("");
    if (!owner_name.empty() && (name == kControllerRole || std::ranges::count(owner_names, owner_name) == 0)) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("nodes.{}.shares_hosts_with = {:?} is invalid; expected, in a role of the data path, "
                              "another such role that has its own hosts: {}",
                              name, owner_name, fmt::join(owner_names, ", ")));
    }
  }
}

LocalClusterSpec read_local_cluster_spec(const std::filesystem::path& path) {
  ConfigReader reader(path);
  LocalClusterSpec spec;
  spec.pipeline = parse_pipeline_config(reader.get_document(), path.parent_path());
  reader.take("pipeline");
  reader.visit("cluster.partition_count", spec.partition_count, 1, kMaxPartitionCount);
  reader.visit("cluster.tls", spec.is_tls_enabled);
  read_role(reader, "nodes.", spec.default_role);
  for (const std::string& name : spec.list_roles()) {
    const std::string key = "nodes." + name;
    if (reader.get_document().at_path(key).is_table()) {
      RoleSpec role = spec.get_role(name);
      read_role(reader, key + ".", role);
      if (reader.get_document().at_path(key + ".shares_hosts_with")) {
        reader.visit(key + ".shares_hosts_with", role.shares_hosts_with.emplace());
      }
      spec.roles[name] = std::move(role);
    }
  }
  // What is left is node settings, which read_node_config checks.
  for (const std::string& assignment : reader.list_unread_values()) {
    std::vector<std::string>* settings = &spec.settings;
    size_t prefix_size = 0;
    for (auto& [name, role] : spec.roles) {
      if (const std::string prefix = "nodes." + name + "."; assignment.starts_with(prefix)) {
        settings = &role.settings;
        prefix_size = prefix.size();
      }
    }
    settings->push_back(assignment.substr(prefix_size));
  }
  return spec;
}

}  // namespace eagerpipe
