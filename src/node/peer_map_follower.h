#pragma once

#include <list>

#include "node/saved_map.h"
#include "routing/map_client.h"

namespace eagerpipe {

/// Follows the maps of three other nodes while this node has no leader. A map that reached only some nodes before the
/// controllers stopped therefore reaches all of them (I12).
///
/// Node i of n first follows nodes i + 1, i + n^(1/3) and i + n^(2/3), so a map passes at most 3 n^(1/3) links.
/// A source that fails, or that has no leader either, is replaced by a random node; the latter ever more rarely.
class PeerMapFollower {
 public:
  using MapHandler = std::function<void(std::shared_ptr<const ClusterMap>)>;

  /// `local_map` lists at least one node. `handle_map` may get a map that is not newer, and must not destroy this.
  PeerMapFollower(EventLoop& loop, Transport& transport, const SavedMap& local_map, std::string_view node_name,
                  const MapHandler& handle_map);
  ~PeerMapFollower();

  /// Something has failed that a newer map may explain, so the search for a source with a leader is fast again.
  void request_update();

 private:
  class Source;

  std::list<Source> sources_;
};

}  // namespace eagerpipe
