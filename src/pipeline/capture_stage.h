#pragma once

#include <algorithm>
#include <optional>

#include "protocol/lane_messages.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// The index of the stage that parses the capture. It needs the file headers of quarantined chunks too.
inline std::optional<size_t> find_capture_stage(const PipelineSpec& pipeline) {
  const auto stage = std::ranges::find(pipeline.stages, "reassembly", &StageSpec::type);
  return stage == pipeline.stages.end() ? std::nullopt : std::optional<size_t>(stage - pipeline.stages.begin());
}

inline constexpr std::string_view kLanePipelineRequirement =
    "lanes need a pipeline that starts with `reassembly`, and has `decode` and a later stage";

/// The stages up to `decode` run in each lane, because their state is that of single flows. Returns their number, or 0
/// if the pipeline cannot have lanes.
inline size_t count_lane_stages(const PipelineSpec& pipeline) {
  const size_t count = std::ranges::find(pipeline.stages, "decode", &StageSpec::type) - pipeline.stages.begin() + 1;
  return find_capture_stage(pipeline) == 0 && count < pipeline.stages.size() ? count : 0;
}

/// The hops of a route before its sink, or for a lane before the merge.
inline size_t count_route_stages(const PipelineSpec& pipeline, const LaneInfo& lanes) {
  return lanes.is_lane() ? std::max<size_t>(count_lane_stages(pipeline), 1) : pipeline.stages.size();
}

}  // namespace eagerpipe
