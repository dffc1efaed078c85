#include "controller/map_edits.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "access/credentials.h"
#include "base/error.h"
#include "controller/indicator_edits.h"
#include "controller/map_store.h"
#include "controller/secret_edits.h"
#include "controller/tenant_edits.h"
#include "routing/consumer_access.h"
#include "routing/map_transfer.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// Of the administrators' consumers, and separately of all that tenants own.
constexpr size_t kMaxConsumerCount = 1000;
/// A tenant may own one consumer more than this fraction of the tenants' unused ones, so some stay for other tenants.
constexpr size_t kTenantConsumerDivisor = 8;
/// Every node copies the list for each version of the map, which must not delay heartbeats.
constexpr size_t kMaxRevocationCount = 200'000;
/// Measuring the map takes a snapshot. This many revocations add far less than kRevocationReserveBytes.
constexpr size_t kRevocationsPerSizeCheck = 1000;

template <class... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ExitCode::kBadInput, fmt::format(format, std::forward<Arguments>(arguments)...));
}

json describe_consumer(const ConsumerInfo& consumer) {
  return {
      {"id", consumer.id}, {"name", consumer.name}, {"tenant", consumer.tenant}, {"owner", get_owner_name(consumer)}};
}

void check_consumer_limits(const ClusterMap& map, const ConsumerInfo& consumer) {
  const size_t count = std::ranges::count(map.consumers, consumer.is_tenant_owned, &ConsumerInfo::is_tenant_owned);
  if (count >= kMaxConsumerCount) {
    refuse("the cluster has {} consumers with the owner {}, which is the limit", count, get_owner_name(consumer));
  }
  const size_t tenant_count = std::ranges::count_if(map.consumers, [&](const ConsumerInfo& other) {
    return other.is_tenant_owned && other.tenant == consumer.tenant;
  });
  if (consumer.is_tenant_owned && tenant_count > (kMaxConsumerCount - count) / kTenantConsumerDivisor) {
    refuse("tenant {} owns {} consumers, which is its limit; delete the unused ones", consumer.tenant, tenant_count);
  }
}

json create_consumer(ClusterMap& map, const json& arguments, const PeerIdentity& caller) {
  ConsumerInfo consumer{.name = arguments.at("name"),
                        .tenant = arguments.value("tenant", ""),
                        .is_tenant_owned = caller.kind != CredentialKind::kAdmin && !is_administrator_reader(caller)};
  if (!may_use_consumer(caller, consumer)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("this credential may not read tenant {:?}", consumer.tenant));
  }
  if (!is_valid_name(consumer.name) || !(consumer.tenant.empty() || is_valid_name(consumer.tenant))) {
    refuse("consumer name {:?} or tenant {:?} is invalid; expected 1 to 64 letters, digits, '_' or '-'", consumer.name,
           consumer.tenant);
  }
  if (map.is_tenant_deleted(consumer.tenant)) {
    refuse("tenant {} is deleted", consumer.tenant);
  }
  if (const auto existing = std::ranges::find(map.consumers, consumer.name, &ConsumerInfo::name);
      existing != map.consumers.end()) {
    // An administrator must not get, as its own, a consumer that a tenant can advance.
    if (existing->tenant != consumer.tenant || existing->is_tenant_owned != consumer.is_tenant_owned) {
      refuse("consumer name {} is in use, for another tenant or owner; choose another name", consumer.name);
    }
    return describe_consumer(*existing);
  }
  check_consumer_limits(map, consumer);
  consumer.id = ++map.version;
  return describe_consumer(map.consumers.emplace_back(std::move(consumer)));
}

json list_consumers(const ClusterMap& map, const PeerIdentity& caller) {
  json consumers = json::array();
  for (const ConsumerInfo& consumer : map.consumers) {
    if (may_use_consumer(caller, consumer)) {
      consumers.push_back(describe_consumer(consumer));
    }
  }
  return consumers;
}

auto find_consumer(ClusterMap& map, const std::string& name, const PeerIdentity& caller) {
  const auto consumer = std::ranges::find(map.consumers, name, &ConsumerInfo::name);
  if (consumer == map.consumers.end() || !may_see_consumer(caller, *consumer)) {
    refuse("there is no consumer {:?}", name);
  }
  if (!may_use_consumer(caller, *consumer)) {
    throw Error(ExitCode::kAccessDenied, fmt::format("consumer {} needs an admin credential", name));
  }
  return consumer;
}

json delete_consumer(ClusterMap& map, const std::string& name, const PeerIdentity& caller) {
  map.consumers.erase(find_consumer(map, name, caller));
  return {{"map_version", ++map.version}};
}

json set_consumer_owner(ClusterMap& map, const std::string& name, const std::string& owner,
                        const PeerIdentity& caller) {
  ConsumerInfo& consumer = *find_consumer(map, name, caller);
  if (owner != kTenantOwner && owner != kAdministratorOwner) {
    refuse("owner {:?} is invalid; expected {} or {}", owner, kTenantOwner, kAdministratorOwner);
  }
  if (owner == kTenantOwner && consumer.tenant.empty()) {
    refuse("consumer {} reads all tenants, so no tenant can own it", name);
  }
  consumer.is_tenant_owned = owner == kTenantOwner;
  ++map.version;
  return describe_consumer(consumer);
}

NodeInfo& find_node(ClusterMap& map, const std::string& name) {
  for (NodeInfo& node : map.nodes) {
    if (node.name == name && node.state != NodeState::kRemoved) {
      return node;
    }
  }
  refuse("there is no node {:?}", name);
}

json drain_node(ClusterMap& map, const std::string& name, bool is_cancelled) {
  NodeInfo& node = find_node(map, name);
  if (is_cancelled && std::exchange(node.was_draining, false)) {
    return {{"map_version", ++map.version}, {"admin_url", node.admin_url}};
  }
  if (!node.is_running()) {
    refuse("node {} is down", name);
  }
  if (!is_cancelled && !map.has_replacements(&node - map.nodes.data())) {
    refuse("too few other {} nodes are up to take over from {}", node.role, name);
  }
  node.state = is_cancelled ? NodeState::kUp : NodeState::kDraining;
  return {{"map_version", ++map.version}, {"admin_url", node.admin_url}};
}

json remove_node(ClusterMap& map, const std::string& name, int64_t wall_time_s) {
  NodeInfo& node = find_node(map, name);
  if (node.state == NodeState::kUp) {
    refuse("node {} is up; drain or stop it first", name);
  }
  if (const size_t count = map.count_copies(&node - map.nodes.data()); count > 0) {
    refuse("node {} still holds {} partitions", name, count);
  }
  if (node.role == kIngressRole && node.state == NodeState::kDown && !node.was_draining) {
    node.disk_loss_time_s = wall_time_s;
  }
  node.state = NodeState::kRemoved;
  return {{"map_version", ++map.version}};
}

void check_revocation_space(const ClusterMap& map) {
  const size_t count = map.revoked_credential_ids.size();
  if (count >= kMaxRevocationCount) {
    refuse("the cluster has {} revoked credentials; the limit is {}", count, kMaxRevocationCount);
  }
  constexpr size_t kMaxBytes = kMaxStoredMapBytes + kRevocationReserveBytes;
  if (count > 0 && count % kRevocationsPerSizeCheck == 0 && encode_map_update({}, map).size() > kMaxBytes) {
    refuse("with {} revoked credentials, the compressed map exceeds its limit of {} bytes; apply a smaller model",
           count, kMaxBytes);
  }
}

json revoke_credential(ClusterMap& map, const std::string& id, const PeerIdentity& caller) {
  if (id == caller.credential_id) {
    refuse("credential {} is that of this request, so revoking it would end access", id);
  }
  auto& ids = map.revoked_credential_ids;
  if (const auto position = std::ranges::lower_bound(ids, id); position == ids.end() || *position != id) {
    check_revocation_space(map);
    ids.insert(position, id);
  }
  return {{"map_version", ++map.version}};
}

}  // namespace

void require_administrator(const PeerIdentity& caller) {
  if (caller.kind != CredentialKind::kAdmin) {
    throw Error(ExitCode::kAccessDenied, "this request needs an admin credential");
  }
}

json edit_map(ClusterMap& map, std::string_view name, const json& arguments, const PeerIdentity& caller,
              int64_t wall_time_s) {
  if (name == "create_consumer") {
    return create_consumer(map, arguments, caller);
  }
  if (name == "list_consumers") {
    return list_consumers(map, caller);
  }
  if (name == "delete_consumer") {
    return delete_consumer(map, arguments.at("name"), caller);
  }
  require_administrator(caller);
  if (name == "set_consumer_owner") {
    return set_consumer_owner(map, arguments.at("name"), arguments.at("owner"), caller);
  }
  if (name == "drain_node") {
    return drain_node(map, arguments.at("name"), arguments.value("cancel", false));
  }
  if (name == "remove_node") {
    return remove_node(map, arguments.at("name"), wall_time_s);
  }
  if (name == "retire_secrets") {
    return retire_secrets(map, arguments, wall_time_s);
  }
  if (name == "list_indicators") {
    return list_indicators(map);
  }
  if (name == "list_refusals") {
    return list_refusals(map);
  }
  if (name == "revoke_credential") {
    return revoke_credential(map, arguments.at("id"), caller);
  }
  if (name == "set_tenant") {
    return set_tenant(map, arguments);
  }
  if (name == "delete_tenant") {
    return delete_tenant(map, arguments.at("name"));
  }
  refuse("the controller has no request {:?}", name);
}

}  // namespace eagerpipe
