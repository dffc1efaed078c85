// Keeps the map's versions unique and its acknowledged edits safe, although the store may return empty or with old
// data (I15). The nodes that hold partitions are the witnesses: an edit is acknowledged once a write quorum of them has
// saved it, and a new leader changes nothing until a read quorum has answered. The two quorums intersect.
#pragma once

#include "controller/membership.h"

namespace eagerpipe {

/// Whether the map has assigned a partition.
bool has_holders(const ClusterMap& map);

/// Returns the first version of a leader's term that continues `base`. It is above the versions of earlier terms, also
/// of those that no store and no reachable node remembers.
uint64_t choose_first_term_version(const ClusterMap& base, EventLoop& loop);
/// Returns the version for the first map with holders, which follows `base_version`. It is above that of every map
/// without holders, and below those of later terms: a cluster's real map then replaces one that a leader made anew
/// because it had heard of none.
uint64_t choose_first_assignment_version(uint64_t base_version, EventLoop& loop);

/// Whether so many of the holders have answered Membership::query_map_versions that `map` has every acknowledged edit.
bool has_read_quorum(const ClusterMap& map, const Membership& membership);
/// The stricter condition for a store that has lost data: no map under which an entry was committed is missing.
bool has_restore_quorum(const ClusterMap& map, const Membership& membership);
/// Whether most running holders have saved a version from `min_version` to that of `stored_map`.
bool has_write_quorum(const ClusterMap& stored_map, const Membership& membership, uint64_t min_version);

}  // namespace eagerpipe
