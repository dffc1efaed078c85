// Decides whether the built-in stages forward all payload, which only plugins read (journal/payload-forwarding.md).
//
// A plugin's declaration is read once, with the configuration, and becomes settings of the stages before it. So a
// pipeline version alone determines the results (I9), and a node loads only its own stage's plugin.
#pragma once

#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// Sets `forward_payload` of `reassembly` and `decode` as the plugins' declarations require. Throws
/// std::invalid_argument if a plugin cannot be loaded, or cannot get the payload that it needs.
void apply_payload_declarations(PipelineSpec& pipeline);

/// Unless its settings say otherwise, makes `decode` forward payload to a plugin that follows it. Loads no plugin.
void forward_payload_by_default(PipelineSpec& pipeline);

/// Returns the stage with index `stage_index` as it is to be created. Unless its settings say otherwise, `reassembly`
/// forwards all payload if its payload records reach a plugin.
StageSpec resolve_stage_spec(const PipelineSpec& pipeline, size_t stage_index);

}  // namespace eagerpipe
