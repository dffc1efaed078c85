#include "node/map_description.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "controller/control_messages.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr std::array kNodeStateNames = {"up", "draining", "down", "removed"};
constexpr std::array kHolderStateNames = {"complete", "unverified", "backfilling"};
constexpr std::array kPartitionStateNames = {"active", "waiting", "lost"};

template <class Names, class Enum>
const char* get_name(const Names& names, Enum value) {
  return names.at(static_cast<size_t>(value));
}

/// Why a partition commits nothing; empty if it does.
std::string explain_unavailability(const ClusterMap& map, const PartitionInfo& partition) {
  if (partition.epoch == 0) {
    return "they have no holders yet: the role needs two nodes on different hosts";
  }
  std::vector<std::string> names;
  std::vector<std::string> down_names;
  for (const Holder& holder : partition.holders) {
    const NodeInfo& node = map.nodes[holder.shard.node];
    (node.is_running() && node.incarnation == holder.incarnation ? names : down_names).push_back(node.name);
  }
  if (partition.state != PartitionState::kActive) {
    const auto shards = partition.list_copies();
    for (const ShardId shard : std::span(shards).subspan(partition.holders.size())) {
      (map.nodes[shard.node].is_running() ? names : down_names).push_back(map.nodes[shard.node].name);
    }
  }
  std::ranges::sort(names);
  std::ranges::sort(down_names);
  if (partition.state == PartitionState::kLost) {
    return fmt::format("too many of the copies on {} are empty, corrupt or old; `cluster recover` accepts the loss",
                       fmt::join(names, " and "));
  }
  if (partition.is_loss_accepted) {
    return fmt::format("the copies on {} are being merged after `cluster recover`", fmt::join(names, " and "));
  }
  if (!down_names.empty()) {
    return fmt::format("they wait for {}", fmt::join(down_names, " and "));
  }
  return partition.state == PartitionState::kActive ? "" : "their holders are comparing and merging their copies";
}

json summarize_partitions(const ClusterMap& map, const std::vector<PartitionInfo>& partitions) {
  std::array<size_t, kPartitionStateNames.size()> state_counts{};
  std::map<std::string, size_t> reason_counts;
  size_t unavailable_count = 0;
  size_t under_replicated_count = 0;
  size_t moving_count = 0;
  for (const PartitionInfo& partition : partitions) {
    ++state_counts.at(static_cast<size_t>(partition.state));
    if (const std::string reason = explain_unavailability(map, partition); !reason.empty()) {
      ++reason_counts[reason];
      ++unavailable_count;
    } else if (!map.is_fully_replicated(partition)) {
      ++under_replicated_count;
    }
    moving_count += partition.holders.size() > 2 ? 1 : 0;
  }
  json summary = {{"count", partitions.size()},
                  {"unavailable_count", unavailable_count},
                  {"under_replicated_count", under_replicated_count},
                  {"moving_count", moving_count},
                  {"unavailable_reasons", reason_counts}};
  for (size_t state = 0; state < state_counts.size(); ++state) {
    summary[fmt::format("{}_count", kPartitionStateNames.at(state))] = state_counts.at(state);
  }
  return summary;
}

/// For each node, the names of the other running nodes that advertise one of its addresses.
std::vector<std::set<std::string>> find_address_conflicts(const ClusterMap& map) {
  std::vector<std::set<std::string>> conflicts(map.nodes.size());
  std::map<Address, size_t> owners;
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    if (!map.nodes[id].is_running()) {
      continue;
    }
    for (const Endpoint& shard : map.nodes[id].shards) {
      for (const Address& address : shard) {
        if (const size_t owner = owners.try_emplace(address, id).first->second; owner != id) {
          conflicts[id].insert(map.nodes[owner].name);
          conflicts[owner].insert(map.nodes[id].name);
        }
      }
    }
  }
  return conflicts;
}

json describe_nodes(const ClusterMap& map) {
  const std::vector<std::set<std::string>> address_conflicts = find_address_conflicts(map);
  std::vector<size_t> primary_counts(map.nodes.size());
  std::vector<size_t> copy_counts(map.nodes.size());
  for (const auto* partitions : {&map.ingress_partitions, &map.sink_partitions}) {
    for (const PartitionInfo& partition : *partitions) {
      for (const ShardId shard : partition.list_copies()) {
        ++copy_counts[shard.node];
        primary_counts[shard.node] += shard == partition.get_primary() ? 1 : 0;
      }
    }
  }
  json nodes = json::array();
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    const NodeInfo& node = map.nodes[id];
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"zone", node.zone},
                     {"host", node.host},
                     {"state", get_name(kNodeStateNames, node.state)},
                     {"shard_count", node.shards.size()},
                     {"admin_url", node.admin_url},
                     {"address_conflicts", address_conflicts[id]},
                     {"primary_count", primary_counts[id]},
                     {"copy_count", copy_counts[id]}});
  }
  return nodes;
}

json describe_partitions(const std::vector<PartitionInfo>& partitions) {
  json list = json::array();
  for (const PartitionInfo& partition : partitions) {
    json& entry = list.emplace_back();
    entry["epoch"] = partition.epoch;
    entry["state"] = get_name(kPartitionStateNames, partition.state);
    json& holders = entry["holders"] = json::array();
    for (const Holder& holder : partition.holders) {
      json& holder_entry = holders.emplace_back();
      holder_entry["node"] = holder.shard.node;
      holder_entry["shard"] = holder.shard.index;
      holder_entry["state"] = get_name(kHolderStateNames, holder.state);
    }
    json& standbys = entry["standbys"] = json::array();
    for (const Holder& standby : partition.standbys) {
      standbys.push_back({{"node", standby.shard.node}, {"shard", standby.shard.index}});
    }
    json& retired_holders = entry["retired_holders"] = json::array();
    for (const RetiredHolder& retired : partition.retired_holders) {
      retired_holders.push_back({{"node", retired.shard.node}, {"shard", retired.shard.index}});
    }
    entry["history"] = partition.history;
  }
  return list;
}

}  // namespace

json summarize_map(const ClusterMap& map) {
  json consumers = json::array();
  for (const ConsumerInfo& consumer : map.consumers) {
    consumers.push_back({{"id", consumer.id}, {"name", consumer.name}, {"tenant", consumer.tenant}});
  }
  json roles = json::array({kIngressRole});
  for (const StageSpec& stage : map.pipelines.empty() ? std::vector<StageSpec>{} : map.pipelines.back().stages) {
    roles.push_back(stage.role);
  }
  roles.push_back(kSinkRole);
  return {{"cluster_id", fmt::format("{:016x}", map.cluster_id)},
          {"version", map.version},
          {"node_protocol_version", kNodeProtocolVersion},
          {"pipeline_version", map.pipelines.empty() ? 0 : map.pipelines.back().version},
          {"roles", roles},
          {"consumers", consumers},
          {"nodes", describe_nodes(map)},
          {"partitions",
           {{kIngressRole, summarize_partitions(map, map.ingress_partitions)},
            {kSinkRole, summarize_partitions(map, map.sink_partitions)}}}};
}

json describe_map(const ClusterMap& map) {
  json description = summarize_map(map);
  description["ingress_partitions"] = describe_partitions(map.ingress_partitions);
  description["sink_partitions"] = describe_partitions(map.sink_partitions);
  return description;
}

}  // namespace eagerpipe
