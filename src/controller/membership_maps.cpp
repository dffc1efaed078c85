// The methods of Membership that send the map to the nodes, and ask them for theirs.
#include <algorithm>

#include "controller/member_session.h"

namespace eagerpipe {
namespace {

/// In flight at once. Snapshots for all nodes of a new cluster would congest the leader's port until links time out.
constexpr size_t kMaxFirstMapCount = 16;

}  // namespace

void Membership::send_first_maps() {
  size_t count = std::ranges::count_if(sessions_, &MemberSession::is_first_map_in_flight);
  for (MemberSession& session : sessions_) {
    count += is_leader_ && count < kMaxFirstMapCount && session.send_first_map() ? 1 : 0;
  }
}

void Membership::publish(std::shared_ptr<const ClusterMap> map) {
  is_leader_ = map != nullptr;
  if (is_leader_) {
    published_identity_ = get_identity(*map);
    sender_.set_map(std::move(map));
    for (MemberSession& session : sessions_) {
      session.send_update();
    }
    send_first_maps();
  }
}

void Membership::query_map_versions() {
  for (auto& [name, member] : members_) {
    member.queried_map.reset();
  }
  for (MemberSession& session : sessions_) {
    session.query_map_version();
  }
}

std::optional<MapIdentity> Membership::find_queried_map(const std::string& name) const {
  const auto member = members_.find(name);
  return member == members_.end() ? std::nullopt : member->second.queried_map;
}

bool Membership::has_superseding_map(const MapIdentity& base) const {
  return std::ranges::any_of(sessions_,
                             [&](const MemberSession& session) { return session.get_map_identity().supersedes(base); });
}

std::shared_ptr<const ClusterMap> Membership::fetch_superseding_map(const MapIdentity& base) {
  if (auto map = std::exchange(fetched_map_, nullptr); map && get_identity(*map).supersedes(base)) {
    return map;
  }
  const auto get_rank = [&](const MemberSession& session) {
    const MapIdentity identity = session.get_map_identity();
    return std::tuple(identity.supersedes(base), identity.has_data, identity.version);
  };
  std::ranges::max_element(sessions_, {}, get_rank)->request_map();
  return nullptr;
}

MapIdentity Membership::merge_map_identities(uint64_t lineage) const {
  MapIdentity merged{.lineage = lineage};
  for (const MemberSession& session : sessions_) {
    if (const MapIdentity identity = session.get_map_identity(); identity.version > 0 && identity.lineage == lineage) {
      merged.version = std::max(merged.version, identity.version);
      merged.ballot = std::max(merged.ballot, identity.ballot);
      merged.has_data |= identity.has_data;
    }
  }
  return merged;
}

void Membership::discard_foreign_maps(const ClusterMap& map) {
  for (MemberSession& session : sessions_) {
    if (const MapIdentity identity = session.get_map_identity();
        !identity.has_data && !identity.can_join(get_identity(map))) {
      session.request_discard();
    }
  }
}

std::vector<const NodeInfo*> Membership::list_conflicting_nodes(const ClusterMap& map) const {
  std::vector<const NodeInfo*> nodes;
  for (const auto& [name, member] : members_) {
    if (member.session != nullptr && member.map_identity.has_data && !member.map_identity.can_join(get_identity(map))) {
      nodes.push_back(&member.node);
    }
  }
  return nodes;
}

}  // namespace eagerpipe
