#include "controller/secret_edits.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace eagerpipe {

nlohmann::json retire_secrets(ClusterMap& map, const nlohmann::json& arguments, int64_t wall_time_s) {
  const size_t generation = arguments.at("generation");
  const uint32_t overlap_s = arguments.at("overlap_s");
  // The present second has already begun.
  const int64_t expiry_time_s = wall_time_s + overlap_s + (overlap_s > 0 ? 1 : 0);
  std::vector<int64_t>& times = map.secret_expiry_times_s;
  if (generation == 0 || generation < times.size()) {
    throw Error(ExitCode::kBadInput,
                fmt::format("generation is {}; expected at least {}", generation, std::max<size_t>(times.size(), 1)));
  }
  times.resize(generation, expiry_time_s);
  if (arguments.value("extend", false)) {
    times.back() = expiry_time_s;
  }
  for (int64_t& time_s : times) {
    time_s = std::min(time_s, expiry_time_s);
  }
  return {{"map_version", ++map.version}, {"expiry_time_s", times.back()}};
}

nlohmann::json list_refusals(const ClusterMap& map) {
  nlohmann::json deleted_tenants = nlohmann::json::array();
  for (const TenantInfo& tenant : map.tenants) {
    if (map.is_tenant_deleted(tenant.name)) {
      deleted_tenants.push_back(tenant.name);
    }
  }
  return {{"revoked_ids", map.revoked_credential_ids},
          {"deleted_tenants", deleted_tenants},
          {"secret_expiry_times_s", map.secret_expiry_times_s}};
}

}  // namespace eagerpipe
