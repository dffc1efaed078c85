#include "routing/cluster_map.h"

#include <algorithm>

#include "base/hash.h"

namespace eagerpipe {

absl::InlinedVector<Holder, 4> PartitionInfo::list_holders() const {
  absl::InlinedVector<Holder, 4> all_holders(holders.begin(), holders.end());
  all_holders.insert(all_holders.end(), standbys.begin(), standbys.end());
  return all_holders;
}

const Holder* PartitionInfo::find_holder(ShardId shard) const {
  for (const Holders* list : {&holders, &standbys}) {
    if (const auto* holder = std::ranges::find(*list, shard, &Holder::shard); holder != list->end()) {
      return holder;
    }
  }
  return nullptr;
}

absl::InlinedVector<ShardId, 4> PartitionInfo::list_copies() const {
  absl::InlinedVector<ShardId, 4> shards;
  std::ranges::transform(list_holders(), std::back_inserter(shards), &Holder::shard);
  for (const RetiredHolder& retired : retired_holders) {
    if (find_holder(retired.shard) == nullptr) {
      shards.push_back(retired.shard);
    }
  }
  return shards;
}

bool PartitionInfo::lists_copy(ShardId shard) const {
  return find_holder(shard) != nullptr || std::ranges::count(retired_holders, shard, &RetiredHolder::shard) > 0;
}

PartitionId ClusterMap::get_partition(std::string_view tenant, std::string_view stream_name) const {
  constexpr uint8_t kSeparator[] = {0};
  const uint32_t prefix_crc = compute_crc32c(kSeparator, compute_crc32c(to_bytes(tenant)));
  return compute_crc32c(to_bytes(stream_name), prefix_crc) % ingress_partitions.size();
}

const Endpoint* ClusterMap::find_endpoint(ShardId shard) const {
  if (shard.node >= nodes.size() || shard.index >= nodes[shard.node].shards.size()) {
    return nullptr;
  }
  return &nodes[shard.node].shards[shard.index];
}

const PipelineSpec* ClusterMap::find_pipeline(uint32_t pipeline_version) const {
  const auto pipeline = std::ranges::find(pipelines, pipeline_version, &PipelineSpec::version);
  return pipeline == pipelines.end() ? nullptr : &*pipeline;
}

const TenantInfo* ClusterMap::find_tenant(std::string_view name) const {
  const auto tenant = std::ranges::lower_bound(tenants, name, {}, &TenantInfo::name);
  return tenant == tenants.end() || tenant->name != name ? nullptr : &*tenant;
}

bool ClusterMap::is_tenant_deleted(std::string_view name) const {
  const TenantInfo* tenant = find_tenant(name);
  return tenant != nullptr && tenant->is_deleted();
}

bool ClusterMap::has_holders() const {
  const auto is_assigned = [](const std::vector<PartitionInfo>& partitions) {
    return !partitions.empty() && partitions.front().epoch > 0;
  };
  return is_assigned(ingress_partitions) || is_assigned(sink_partitions);
}

NodeId ClusterMap::find_incarnation(uint64_t incarnation) const {
  const auto node = std::ranges::find(nodes, incarnation, &NodeInfo::incarnation);
  return node == nodes.end() ? kNoNode : NodeId(node - nodes.begin());
}

bool ClusterMap::has_replacements(NodeId node) const {
  const std::string& role = nodes[node].role;
  const auto count = std::ranges::count_if(nodes, [&](const NodeInfo& other) {
    return &other != &nodes[node] && other.role == role && other.state == NodeState::kUp;
  });
  return count >= (role == kIngressRole || role == kSinkRole ? 2 : 1);
}

bool ClusterMap::is_fully_replicated(const PartitionInfo& partition) const {
  // A standby that has restarted may have lost acknowledged entries, so it uses the failure budget like a full holder.
  return partition.state == PartitionState::kActive && partition.has_complete_backup() &&
         partition.holders[0].state == HolderState::kComplete &&
         std::ranges::all_of(partition.list_holders(), [this](const Holder& holder) {
           return is_incarnation_running(holder.shard.node, holder.incarnation);
         });
}

size_t ClusterMap::count_copies(NodeId node) const {
  size_t count = 0;
  for (const auto* partitions : {&ingress_partitions, &sink_partitions}) {
    for (const PartitionInfo& partition : *partitions) {
      count += std::ranges::count(partition.list_copies(), node, &ShardId::node) > 0 ? 1 : 0;
    }
  }
  return count;
}

}  // namespace eagerpipe
