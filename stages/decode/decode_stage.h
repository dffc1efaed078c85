#pragma once

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Turns payload records into protocol events. A StageFactory; docs/results.md lists its settings.
std::unique_ptr<Stage> create_decode_stage(std::string_view settings_json);

}  // namespace eagerpipe
