// The time that orders the map versions and sink indexes of a cluster which is restored from a backup after those of
// the abandoned run (I15). It is the wall time, unless an earlier leader's clock was ahead: it then continues from that
// leader's time at half speed, so that it both advances and becomes right again.
#pragma once

#include "routing/cluster_map.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

uint64_t get_map_time_us(const ClusterMap& map, const EventLoop& loop);
/// Advances the clock of `map` beyond the times in its version and index offsets, or resets it to the wall time once
/// that has reached them. Returns whether `map` has changed.
bool adjust_map_clock(ClusterMap& map, EventLoop& loop);

}  // namespace eagerpipe
