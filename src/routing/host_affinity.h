// The part of stage placement that keeps a stream on its producer's host, where it uses no port. A shard of that host
// is local. Streams leave it only when it is saturated, and return only while it stays well below that, so the two
// rules cannot undo each other.
#pragma once

#include <vector>

#include "routing/placement.h"

namespace eagerpipe {

/// Narrows `options`, which are among `peers`, to the local shards with room for a stream of demand `rate`. If none has
/// room, it drops the local ones with a standing delay, unless all other options have one too. A `previous_hop` that is
/// a local option stays.
void prefer_local_shards(PeerLoads peers, std::vector<PeerLoad*>& options, ShardId previous_hop, double rate);

/// Returns whether `peer` keeps its streams even above its share, because most come from its own host and it is not
/// saturated.
bool keeps_local_streams(const PeerLoad& peer);

/// The further demand that each local shard can take.
class LocalRoom {
 public:
  explicit LocalRoom(PeerLoads peers);

  bool is_empty() const { return rooms_.empty(); }
  /// Subtracts `rate` from the largest room. Returns false if it does not fit.
  bool try_reserve(double rate);

 private:
  std::vector<double> rooms_;
};

}  // namespace eagerpipe
