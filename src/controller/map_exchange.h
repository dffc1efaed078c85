#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "controller/map_identity.h"
#include "routing/map_transfer.h"

namespace eagerpipe {

class MemberSession;

/// Sends the leader's map to the connected nodes, and learns which maps they have.
class MapExchange {
 public:
  explicit MapExchange(std::list<MemberSession>& sessions) : sessions_(sessions) {}

  /// Starts to send `map` to the nodes as their leader, or stops if it is null.
  void publish(std::shared_ptr<const ClusterMap> map);
  bool is_publishing() const { return is_publishing_; }
  /// Sends the published map to some of the nodes that have none.
  void send_first_maps();
  /// Asks every node for its map's version, also those that connect later, and forgets the earlier answers. A
  /// heartbeat would not do, because it may have been sent before the previous leader's last map.
  void query_map_versions();
  /// The answer of the node that is named `name`, if it has arrived.
  std::optional<MapIdentity> find_queried_map(const std::string& name) const;
  void forget_queried_map(const std::string& name) { queried_maps_.erase(name); }
  /// Whether a connected node has a map that supersedes `base`.
  bool has_superseding_map(const MapIdentity& base) const;
  /// Needs has_superseding_map. Returns such a map once it has arrived; until then asks for it and returns null.
  std::shared_ptr<const ClusterMap> fetch_superseding_map(const MapIdentity& base);
  /// The maximum of each field over the connected nodes that have a map of `lineage`.
  MapIdentity merge_map_identities(uint64_t lineage) const;
  /// Sends kDiscardMapType to each node without data that cannot join `map`.
  void discard_foreign_maps(const ClusterMap& map);

 private:
  friend class MemberSession;

  std::list<MemberSession>& sessions_;
  bool is_publishing_ = false;
  MapSender sender_{kNodeAudience};
  MapIdentity published_identity_;
  /// By node name.
  std::map<std::string, MapIdentity> queried_maps_;
  std::shared_ptr<const ClusterMap> fetched_map_;
};

}  // namespace eagerpipe
