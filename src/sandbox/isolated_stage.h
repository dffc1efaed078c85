// Runs a stage in a child process, so that a chunk that crashes or hangs it does not end the node.
#pragma once

#include <functional>
#include <memory>
#include <stdexcept>

#include "eagerpipe/stage.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// An isolated processor lost its state because another stream's chunk ended the child process.
class StateLostError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The subcommand of this executable that calls serve_isolated_stage.
inline constexpr const char* kSandboxCommand = "stage-sandbox";

/// Each call of a processor blocks until the child answers. It throws std::runtime_error if the child fails or hangs
/// in that call, and StateLostError if it did so in another processor's.
std::unique_ptr<Stage> create_isolated_stage(const StageSpec& spec);

/// The child's side. Returns when the parent closes the socket that is standard input.
void serve_isolated_stage(const std::function<std::unique_ptr<Stage>(const StageSpec&)>& create_stage);

}  // namespace eagerpipe
