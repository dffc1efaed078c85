#pragma once

#include <string_view>

#include <nlohmann/json_fwd.hpp>

#include "routing/cluster_map.h"
#include "transport/link.h"

namespace eagerpipe {

/// Applies a request of docs/admin-api.md that needs nothing but `map`, and returns the answer. An edit
/// increments the version. Throws Error or nlohmann::json::exception, and then leaves `map` unchanged.
nlohmann::json edit_map(ClusterMap& map, std::string_view name, const nlohmann::json& arguments,
                        const PeerIdentity& caller, int64_t wall_time_s);

/// Throws Error (kAccessDenied) for any other caller.
void require_administrator(const PeerIdentity& caller);

}  // namespace eagerpipe
