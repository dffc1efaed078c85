#pragma once

#include <nlohmann/json_fwd.hpp>

namespace eagerpipe::bench {

/// Multiplies the ports' and streams' rates and the chunk sizes of a valid scenario by `factor`, and divides the
/// stages' cost per byte by it. Utilizations, chunk rates and service times stay the same, with fewer bytes.
void scale_scenario_bytes(nlohmann::json& document, double factor);

}  // namespace eagerpipe::bench
