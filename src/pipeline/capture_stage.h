#pragma once

#include <algorithm>
#include <optional>

#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// The index of the stage that parses the capture. It needs the file headers of quarantined chunks too.
inline std::optional<size_t> find_capture_stage(const PipelineSpec& pipeline) {
  const auto stage = std::ranges::find(pipeline.stages, "reassembly", &StageSpec::type);
  return stage == pipeline.stages.end() ? std::nullopt : std::optional<size_t>(stage - pipeline.stages.begin());
}

}  // namespace eagerpipe
