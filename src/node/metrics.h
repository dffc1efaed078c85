#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

namespace eagerpipe {

/// Prometheus text for the answer to `GET /status`. On a controller, `control_plane` has `is_etcd_healthy`. On the
/// leader it also has `leader` and `summary`, the answers to `POST /controller/status` and `GET /summary`.
std::string format_metrics(const nlohmann::json& status, const nlohmann::json& control_plane);

}  // namespace eagerpipe
