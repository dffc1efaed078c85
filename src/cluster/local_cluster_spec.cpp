#include "cluster/local_cluster_spec.h"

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
  const auto role = roles.find(name);
  return role != roles.end() ? role->second : (name == kControllerRole ? RoleSpec{} : default_role);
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
