#include "controller/map_exchange.h"

#include <algorithm>

#include "controller/member_session.h"

namespace eagerpipe {
namespace {

/// In flight at once. Snapshots for all nodes of a new cluster would congest the leader's port until links time out.
constexpr size_t kMaxFirstMapCount = 16;

}  // namespace

void MapExchange::send_first_maps() {
  size_t count = std::ranges::count_if(sessions_, &MemberSession::is_first_map_in_flight);
  for (MemberSession& session : sessions_) {
    count += is_publishing_ && count < kMaxFirstMapCount && session.send_first_map() ? 1 : 0;
  }
}

void MapExchange::publish(std::shared_ptr<const ClusterMap> map) {
  is_publishing_ = map != nullptr;
  if (is_publishing_) {
    published_identity_ = get_identity(*map);
    sender_.set_map(std::move(map));
    for (MemberSession& session : sessions_) {
      session.send_update();
    }
    send_first_maps();
  }
}

void MapExchange::query_map_versions() {
  queried_maps_.clear();
  for (MemberSession& session : sessions_) {
    session.query_map_version();
  }
}

std::optional<MapIdentity> MapExchange::find_queried_map(const std::string& name) const {
  const auto answer = queried_maps_.find(name);
  return answer == queried_maps_.end() ? std::nullopt : std::optional(answer->second);
}

bool MapExchange::has_superseding_map(const MapIdentity& base) const {
  return std::ranges::any_of(sessions_,
                             [&](const MemberSession& session) { return session.get_map_identity().supersedes(base); });
}

std::shared_ptr<const ClusterMap> MapExchange::fetch_superseding_map(const MapIdentity& base) {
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

MapIdentity MapExchange::merge_map_identities(uint64_t lineage) const {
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

void MapExchange::discard_foreign_maps(const ClusterMap& map) {
  for (MemberSession& session : sessions_) {
    if (const MapIdentity identity = session.get_map_identity();
        !identity.has_data && !identity.can_join(get_identity(map))) {
      session.request_discard();
    }
  }
}

}  // namespace eagerpipe
