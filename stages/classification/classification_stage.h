#pragma once

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Labels flows, raises alerts and writes JSON Lines. A StageFactory; docs/classification.md lists its settings.
std::unique_ptr<Stage> create_classification_stage(std::string_view settings_json);

}  // namespace eagerpipe
