#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace eagerpipe {

/// Renders a node's status and map summary in Prometheus's text format. Every number that a shard reports becomes a
/// metric, summed over the shards, so the number of series does not grow with streams, peers or shards.
std::string format_metrics(const nlohmann::json& status, const nlohmann::json& map_summary);

}  // namespace eagerpipe
