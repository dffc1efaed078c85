#include "node/peer_map_follower.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace eagerpipe {

constexpr size_t kSourceCount = 3;

class PeerMapFollower::Source {
 public:
  Source(EventLoop& loop, Transport& transport, const SavedMap& local_map, size_t first_node_index,
         const MapHandler& handle_map)
      : loop_(loop),
        local_map_(local_map),
        next_node_index_(first_node_index),
        subscription_(view_, [this, handle_map] { handle_map(view_.get_shared()); }),
        client_(
            loop, transport, view_, [this](bool /*has_answered*/) { return select_endpoint(); }, {}, kSourceCount) {}

  void request_update() { view_.request_update(); }

 private:
  /// A node that the local map lists as down may have the map that lists it as up, so it is not skipped.
  Endpoint select_endpoint() {
    view_.update(local_map_.get());
    const std::vector<NodeInfo>& nodes = view_.get().nodes;
    return nodes[std::exchange(next_node_index_, loop_.generate_random()) % nodes.size()].shards.front();
  }

  EventLoop& loop_;
  const SavedMap& local_map_;
  size_t next_node_index_;
  /// The base of this source's deltas.
  MapView view_;
  MapView::Subscription subscription_;
  MapClient client_;
};

PeerMapFollower::PeerMapFollower(EventLoop& loop, Transport& transport, const SavedMap& local_map,
                                 std::string_view node_name, const MapHandler& handle_map) {
  const std::vector<NodeInfo>& nodes = local_map.get()->nodes;
  const size_t own_index = std::ranges::find(nodes, node_name, &NodeInfo::name) - nodes.begin();
  const auto stride = static_cast<size_t>(std::ceil(std::cbrt(nodes.size())));
  for (const size_t distance : std::array<size_t, kSourceCount>{1, stride, stride * stride}) {
    sources_.emplace_back(loop, transport, local_map, own_index + distance, handle_map);
  }
}

PeerMapFollower::~PeerMapFollower() = default;

void PeerMapFollower::request_update() {
  std::ranges::for_each(sources_, &Source::request_update);
}

}  // namespace eagerpipe
