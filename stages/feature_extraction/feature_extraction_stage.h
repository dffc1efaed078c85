#pragma once

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Adds the feature vector to each flow. A StageFactory; docs/classification.md lists its settings.
std::unique_ptr<Stage> create_feature_extraction_stage(std::string_view settings_json);

}  // namespace eagerpipe
