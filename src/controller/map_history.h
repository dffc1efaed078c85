// Keeps the map's versions unique and its acknowledged edits safe, although the store may return empty or with old
// data (I15). The nodes that hold partitions are the witnesses: an edit is acknowledged once a write quorum of them has
// saved it, and a new leader changes nothing until a read quorum has answered. The two quorums intersect.
#pragma once

#include "controller/membership.h"

namespace eagerpipe {

/// A leader acknowledges edits once it has raised the ballot by this much. A branch that its read quorum has not seen
/// is at most one ballot ahead of the map that it started from, so it cannot supersede those edits.
inline constexpr uint64_t kBallotsPerTerm = 2;

/// Returns the first version of a leader's term that continues `base`. It is above the versions of earlier terms, also
/// of those that no store and no reachable node remembers.
uint64_t choose_first_term_version(const ClusterMap& base, EventLoop& loop);
/// Returns the version for the first map with holders, which follows `base_version`. It is above that of every map
/// without holders, and below those of later terms. So a client that knows no lineages keeps the real map if a leader
/// makes another because it has heard of none.
uint64_t choose_first_assignment_version(uint64_t base_version, EventLoop& loop);

/// Whether so many of the holders have answered Membership::query_map_versions that `map` has every acknowledged edit.
bool has_read_quorum(const ClusterMap& map, const Membership& membership);
/// The stricter condition for a store that has lost data: no map under which an entry was committed is missing.
bool has_restore_quorum(const ClusterMap& map, const Membership& membership);
/// Whether an operator may end the wait for those quorums: a holder has shown its map, or nodes that could replace all
/// holders have connected.
bool can_force_restore(const ClusterMap& map, const Membership& membership);
/// Whether most running holders have saved a map of at least `min_version` and `min_ballot`, and at most `stored_map`.
bool has_write_quorum(const ClusterMap& stored_map, const Membership& membership, uint64_t min_version,
                      uint64_t min_ballot);
/// Whether the primary of every active sink partition has applied a map of at least `min_version`, and at most
/// `stored_map`.
bool have_sink_primaries_applied(const ClusterMap& stored_map, const Membership& membership, uint64_t min_version);

}  // namespace eagerpipe
