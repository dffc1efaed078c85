// The requests of docs/admin-api.md that concern the cluster's secrets. Like edit_map, they throw Error or
// nlohmann::json::exception, and then leave `map` unchanged.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// Makes the secrets before `generation` expire within `overlap_s`. Only `extend` postpones an expiry, and only that of
/// the newest of them, so a rotation that the client repeats after a lost reply changes nothing.
nlohmann::json retire_secrets(ClusterMap& map, const nlohmann::json& arguments, int64_t wall_time_s);

/// All that `map` says against credentials.
nlohmann::json list_refusals(const ClusterMap& map);

}  // namespace eagerpipe
