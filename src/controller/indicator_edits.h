// The requests of docs/admin-api.md that concern indicator sets. They throw Error or nlohmann::json::exception.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// Returns the pipeline version that the `arguments` of set_indicators make of the current one of `map`, which is that
/// itself if they change nothing. It lacks the sets of deleted tenants.
PipelineSpec change_indicator_set(const ClusterMap& map, const nlohmann::json& arguments);

nlohmann::json list_indicators(const ClusterMap& map);

}  // namespace eagerpipe
