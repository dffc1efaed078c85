// The map's tenants: the requests that change them, and the progress of their erasure.
#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

#include "controller/membership.h"

namespace eagerpipe {

// These two behave like edit_map, and return the tenant's description.
nlohmann::json set_tenant(ClusterMap& map, const nlohmann::json& arguments);
nlohmann::json delete_tenant(ClusterMap& map, const std::string& name);

nlohmann::json list_tenants(const ClusterMap& map, const Membership& membership);
/// Advances `map.erasure` as far as the reports allow. Returns whether it has changed.
bool advance_erasure(ClusterMap& map, const Membership& membership);

}  // namespace eagerpipe
