#include "controller/map_history.h"

#include <algorithm>

#include "controller/map_clock.h"

namespace eagerpipe {
namespace {

/// A term skips at least this many versions, and a random number of up to as many more. That keeps versions unique if
/// the clock is behind, or if two terms start within one second.
constexpr uint64_t kVersionGap = 100'000;
constexpr uint64_t kMinAssignedVersion = 1'000'000'000'000;

uint64_t skip_versions(uint64_t base_version, uint64_t min_version, EventLoop& loop) {
  return std::max(base_version + kVersionGap, min_version) + loop.generate_random() % kVersionGap;
}

std::vector<const NodeInfo*> list_holder_nodes(const ClusterMap& map) {
  std::vector<bool> is_holder(map.nodes.size());
  for (const auto* partitions : {&map.ingress_partitions, &map.sink_partitions}) {
    for (const PartitionInfo& partition : *partitions) {
      for (const Holder& holder : partition.holders) {
        is_holder[holder.shard.node] = true;
      }
    }
  }
  std::vector<const NodeInfo*> nodes;
  for (size_t id = 0; id < map.nodes.size(); ++id) {
    if (is_holder[id]) {
      nodes.push_back(&map.nodes[id]);
    }
  }
  return nodes;
}

/// The version with which `node` answered the query; nothing if it has not, or if `map` may lack that version's edits.
/// A map of another lineage without data is as good as an empty disk.
std::optional<uint64_t> find_covered_version(const NodeInfo& node, const ClusterMap& map,
                                             const Membership& membership) {
  const std::optional<MapIdentity> answer = membership.get_maps().find_queried_map(node.name);
  if (!answer) {
    return std::nullopt;
  }
  if (!answer->can_join(get_identity(map))) {
    return answer->has_data ? std::nullopt : std::optional<uint64_t>(0);
  }
  return answer->version <= map.version && answer->ballot <= map.ballot ? std::optional(answer->version) : std::nullopt;
}

}  // namespace

uint64_t choose_first_term_version(const ClusterMap& base, EventLoop& loop) {
  // One per microsecond is far above the rate of updates. It stays below 2^53, which JSON readers need, until 2255.
  return skip_versions(base.version, base.has_holders() ? get_map_time_us(base, loop) : 0, loop);
}

uint64_t choose_first_assignment_version(uint64_t base_version, EventLoop& loop) {
  return skip_versions(base_version, kMinAssignedVersion, loop);
}

bool has_read_quorum(const ClusterMap& map, const Membership& membership) {
  const std::vector<const NodeInfo*> holders = list_holder_nodes(map);
  size_t answer_count = 0;
  // A node with an empty disk has forgotten what it saved, so it is no witness.
  size_t witness_count = 0;
  for (const NodeInfo* node : holders) {
    const std::optional<uint64_t> version = find_covered_version(*node, map, membership);
    answer_count += version ? 1 : 0;
    witness_count += version > 0U ? 1 : 0;
  }
  return 2 * witness_count >= holders.size() || answer_count == holders.size();
}

/// An entry commits on two nodes of one role, so one missing node per role hides no map that mattered.
bool has_restore_quorum(const ClusterMap& map, const Membership& membership) {
  const int max_missing_count = membership.get_time_since_join() >= Membership::kSettlingTime ? 1 : 0;
  const auto count_missing_nodes = [&](std::string_view role) {
    return std::ranges::count_if(map.nodes, [&](const NodeInfo& node) {
      return node.role == role && node.is_running() && !find_covered_version(node, map, membership);
    });
  };
  return has_read_quorum(map, membership) && count_missing_nodes(kIngressRole) <= max_missing_count &&
         count_missing_nodes(kSinkRole) <= max_missing_count;
}

bool can_force_restore(const ClusterMap& map, const Membership& membership) {
  const auto is_witness = [&](const NodeInfo* node) { return find_covered_version(*node, map, membership) > 0U; };
  const auto is_replaceable = [&](const NodeInfo* node) {
    return membership.count_connected_nodes(node->role, map) >= 2;
  };
  const std::vector<const NodeInfo*> holders = list_holder_nodes(map);
  return std::ranges::any_of(holders, is_witness) || std::ranges::all_of(holders, is_replaceable);
}

bool has_write_quorum(const ClusterMap& stored_map, const Membership& membership, uint64_t min_version,
                      uint64_t min_ballot) {
  std::vector<const NodeInfo*> holders = list_holder_nodes(stored_map);
  std::erase_if(holders, [](const NodeInfo* node) { return !node->is_running(); });
  const size_t saved_count = std::ranges::count_if(holders, [&](const NodeInfo* node) {
    const Member* member = membership.find_member(*node);
    const MapIdentity saved = member != nullptr ? member->saved_map : MapIdentity{};
    // A higher version is another leader's, and may lack the edit.
    return saved.lineage == stored_map.lineage && saved.ballot >= min_ballot && saved.version >= min_version &&
           saved.version <= stored_map.version;
  });
  return 2 * saved_count > holders.size();
}

bool have_sink_primaries_applied(const ClusterMap& stored_map, const Membership& membership, uint64_t min_version) {
  return std::ranges::all_of(stored_map.sink_partitions, [&](const PartitionInfo& partition) {
    if (partition.state != PartitionState::kActive) {
      return true;
    }
    // Any holder that runs may be elected.
    return std::ranges::all_of(partition.list_holders(), [&](const Holder& holder) {
      const NodeInfo& node = stored_map.nodes[holder.shard.node];
      const Member* member = membership.find_member(node);
      const uint64_t version = member != nullptr ? member->heartbeat.map_version : 0;
      return (version >= min_version && version <= stored_map.version) ||
             (!node.is_running() && holder.shard != partition.get_primary());
    });
  });
}

}  // namespace eagerpipe
