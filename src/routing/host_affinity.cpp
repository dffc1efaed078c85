#include "routing/host_affinity.h"

#include <algorithm>
#include <cmath>

namespace eagerpipe {
namespace {

bool has_standing_delay(const PeerLoad& peer) {
  return peer.get_delay_s() > to_seconds(kLoadControl.target_delay);
}

/// Returns the further demand that `peer` can take from its own host; negative if it is not local or takes nothing. In
/// a stage that is nearly saturated everywhere, a shard still has room up to its share.
double compute_local_room(PeerLoads peers, const PeerLoad& peer) {
  if (!peer.is_local || peer.weight == 0 || !peer.report.has_room_for_state || has_standing_delay(peer)) {
    return -1;
  }
  // A shard that reports no capacity is below the utilization at which it would measure one.
  if (peer.report.run_queue.capacity == 0) {
    return INFINITY;
  }
  double total_demand = 0;
  for (const PeerLoad* other : peers) {
    total_demand += other->report.demand + other->assigned_demand;
  }
  return std::max((1 - kLoadControl.capacity_margin) * peer.report.run_queue.capacity, peer.weight * total_demand) -
         peer.report.demand - peer.assigned_demand;
}

}  // namespace

void prefer_local_shards(PeerLoads peers, std::vector<PeerLoad*>& options, ShardId previous_hop, double rate) {
  const auto has_room = [&](const PeerLoad* peer) { return compute_local_room(peers, *peer) >= rate; };
  const auto is_local_previous_hop = [&](const PeerLoad* peer) {
    return peer->is_local && peer->shard == previous_hop;
  };
  if (std::ranges::any_of(options, is_local_previous_hop)) {
    return;
  }
  if (std::ranges::any_of(options, has_room)) {
    std::erase_if(options, std::not_fn(has_room));
  } else if (std::ranges::any_of(options, [](const PeerLoad* peer) { return !has_standing_delay(*peer); })) {
    std::erase_if(options, [](const PeerLoad* peer) { return peer->is_local && has_standing_delay(*peer); });
  }
}

bool keeps_local_streams(const PeerLoad& peer) {
  const double capacity = peer.report.run_queue.capacity;
  return peer.has_local_producer && peer.weight > 0 && !has_standing_delay(peer) &&
         (capacity == 0 || peer.report.demand <= kLoadControl.saturated_utilization * capacity);
}

LocalRoom::LocalRoom(PeerLoads peers) {
  for (const PeerLoad* peer : peers) {
    if (const double room = compute_local_room(peers, *peer); room > 0) {
      rooms_.push_back(room);
    }
  }
}

bool LocalRoom::try_reserve(double rate) {
  const auto room = std::ranges::max_element(rooms_);
  if (room == rooms_.end() || *room < rate) {
    return false;
  }
  *room -= rate;
  return true;
}

}  // namespace eagerpipe
