// An upgrade replays each open stream from its checkpoint, and is exact only if the sink can compare that replay with
// the stored results (I9). The first leader of a new release checks this while the earlier release can still read all
// data.
#pragma once

#include "controller/membership.h"

namespace eagerpipe {

/// Whether no leader of this release has completed a term's start with `map`.
bool is_map_of_earlier_release(const ClusterMap& map);

/// Whether all holders of each partition have answered the leader's query, or one with its data has and the others have
/// had time to.
bool has_upgrade_quorum(const ClusterMap& map, const Membership& membership);

/// Why the upgrade is refused, judging by the nodes that have connected; empty if it is not.
std::string describe_upgrade_refusal(const Membership& membership);

}  // namespace eagerpipe
