// Runs a stage in a child process, so that a chunk that crashes or hangs it does not end the node.
#pragma once

#include <functional>
#include <memory>

#include "eagerpipe/stage.h"
#include "pipeline/pipeline_spec.h"

namespace eagerpipe {

/// The subcommand of this executable that calls serve_isolated_stage.
inline constexpr const char* kSandboxCommand = "stage-sandbox";

/// Each call of a processor blocks until the child answers. It throws std::runtime_error if the child fails or hangs
/// in that call, and StateLostError if it did so in another processor's.
std::unique_ptr<Stage> create_isolated_stage(const StageSpec& spec);

/// The child's side. Returns when the parent closes the socket that is standard input.
void serve_isolated_stage(const std::function<std::unique_ptr<Stage>(const StageSpec&)>& create_stage);

}  // namespace eagerpipe
