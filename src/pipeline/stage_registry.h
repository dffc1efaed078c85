#pragma once

#include <memory>

#include "eagerpipe/stage.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// Throws std::invalid_argument if the type is unknown or a setting is wrong.
std::unique_ptr<Stage> create_stage(const StageSpec& spec);

}  // namespace eagerpipe
