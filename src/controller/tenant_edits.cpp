#include "controller/tenant_edits.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "access/credentials.h"
#include "base/error.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// Every node copies the list for each version of the map.
constexpr size_t kMaxTenantCount = 20'000;
constexpr double kBytesPerMegabit = 125'000;
constexpr double kMaxRateMbitS = 1e9;

/// Adds the tenant if the map lacks it.
TenantInfo& insert_tenant(ClusterMap& map, const std::string& name) {
  if (!is_valid_name(name)) {
    throw Error(ExitCode::kBadInput,
                fmt::format("tenant name {:?} is invalid; expected 1 to 64 letters, digits, '_' or '-'", name));
  }
  const auto position = std::ranges::lower_bound(map.tenants, name, {}, &TenantInfo::name);
  if (position != map.tenants.end() && position->name == name) {
    return *position;
  }
  if (map.tenants.size() >= kMaxTenantCount) {
    throw Error(ExitCode::kBadInput,
                fmt::format("the cluster has {} configured or deleted tenants, which is the limit", kMaxTenantCount));
  }
  return *map.tenants.insert(position, {.name = name});
}

uint32_t parse_limit(const json& arguments, const char* key, uint32_t current_value) {
  const json value = arguments.value(key, json(current_value));
  if (!value.is_number_unsigned() || value.get<uint64_t>() > UINT32_MAX) {
    throw Error(ExitCode::kBadInput,
                fmt::format("{} is {}; expected an integer from 0 to {}", key, value.dump(), UINT32_MAX));
  }
  return value;
}

uint64_t parse_byte_rate(const json& value) {
  if (!value.is_number() || value.get<double>() < 0 || value.get<double>() > kMaxRateMbitS) {
    throw Error(ExitCode::kBadInput,
                fmt::format("rate_mbit_s is {}; expected a number from 0 to {}", value.dump(), kMaxRateMbitS));
  }
  return static_cast<uint64_t>(std::ceil(value.get<double>() * kBytesPerMegabit));
}

json describe_tenant(const ClusterMap& map, const TenantInfo& tenant) {
  const bool is_erased = tenant.deletion_version <= map.erasure.erased_version;
  const char* const deleted_state = is_erased ? "deleted" : "erasing";
  return {{"name", tenant.name},
          {"state", tenant.is_deleted() ? deleted_state : "active"},
          {"rate_mbit_s", static_cast<double>(tenant.quota.byte_rate) / kBytesPerMegabit},
          {"max_streams", tenant.quota.stream_count},
          {"packet_retention_s", tenant.quota.packet_retention_s}};
}

bool has_log(const NodeInfo& node) {
  return (node.role == kIngressRole || node.role == kSinkRole) && node.state != NodeState::kRemoved;
}

/// The lowest `phase` over the node's shards; 0 if they have not reported.
uint64_t find_progress(const NodeInfo& node, const Membership& membership, uint64_t ErasureProgress::*phase) {
  const Member* member = membership.find_member(node);
  if (member == nullptr || member->heartbeat.tenant_reports.empty()) {
    return 0;
  }
  uint64_t version = UINT64_MAX;
  for (const TenantReport& report : member->heartbeat.tenant_reports) {
    version = std::min(version, report.erasure.*phase);
  }
  return version;
}

/// Whether every partition has a running primary, so that the running nodes' reports cover all.
bool has_all_primaries(const ClusterMap& map) {
  const auto has_primary = [&](const PartitionInfo& partition) {
    return partition.get_primary().is_valid() && map.nodes[partition.get_primary().node].is_running();
  };
  return std::ranges::all_of(map.ingress_partitions, has_primary) &&
         std::ranges::all_of(map.sink_partitions, has_primary);
}

}  // namespace

json set_tenant(ClusterMap& map, const json& arguments) {
  const std::string name = arguments.at("name");
  if (map.is_tenant_deleted(name)) {
    throw Error(ExitCode::kBadInput, fmt::format("tenant {} is deleted, and its name is not used again", name));
  }
  const TenantInfo* existing = map.find_tenant(name);
  TenantQuota quota = existing == nullptr ? TenantQuota{} : existing->quota;
  quota.byte_rate = arguments.contains("rate_mbit_s") ? parse_byte_rate(arguments["rate_mbit_s"]) : quota.byte_rate;
  quota.stream_count = parse_limit(arguments, "max_streams", quota.stream_count);
  quota.packet_retention_s = parse_limit(arguments, "packet_retention_s", quota.packet_retention_s);
  TenantInfo& tenant = insert_tenant(map, name);
  tenant.quota = quota;
  ++map.version;
  return describe_tenant(map, tenant);
}

json delete_tenant(ClusterMap& map, const std::string& name) {
  TenantInfo& tenant = insert_tenant(map, name);
  ++map.version;
  if (!tenant.is_deleted()) {
    tenant = {.name = name, .deletion_version = map.version};
    std::erase_if(map.consumers, [&](const ConsumerInfo& consumer) { return consumer.tenant == name; });
  }
  return describe_tenant(map, tenant);
}

json list_tenants(const ClusterMap& map, const Membership& membership) {
  json tenants = json::array();
  for (const TenantInfo& tenant : map.tenants) {
    json& description = tenants.emplace_back(describe_tenant(map, tenant));
    json& pending_nodes = description["pending_nodes"] = json::array();
    for (size_t id = 0; tenant.deletion_version > map.erasure.erased_version && id < map.nodes.size(); ++id) {
      const NodeInfo& node = map.nodes[id];
      if (has_log(node) &&
          find_progress(node, membership, &ErasureProgress::erased_version) < tenant.deletion_version) {
        pending_nodes.push_back(node.name);
      }
    }
  }
  return tenants;
}

bool advance_erasure(ClusterMap& map, const Membership& membership) {
  const uint64_t deletion_version = find_last_deletion_version(map.tenants);
  if (deletion_version <= map.erasure.erased_version) {
    return false;
  }
  ErasureProgress progress{has_all_primaries(map) ? deletion_version : 0, map.erasure.released_version};
  for (const NodeInfo& node : map.nodes) {
    if (has_log(node) && node.is_running()) {
      progress.released_version =
          std::min(progress.released_version, find_progress(node, membership, &ErasureProgress::released_version));
    }
    if (has_log(node)) {
      progress.erased_version =
          std::min(progress.erased_version, find_progress(node, membership, &ErasureProgress::erased_version));
    }
  }
  progress = {std::max(progress.released_version, map.erasure.released_version),
              std::max(progress.erased_version, map.erasure.erased_version)};
  return std::exchange(map.erasure, progress) != progress;
}

}  // namespace eagerpipe
