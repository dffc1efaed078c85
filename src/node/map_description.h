#pragma once

#include <nlohmann/json_fwd.hpp>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// The body of `GET /summary`: the nodes and consumers, and the partitions as counts.
nlohmann::json summarize_map(const ClusterMap& map);
/// The body of `GET /map`: the summary and every partition.
nlohmann::json describe_map(const ClusterMap& map);

}  // namespace eagerpipe
