#pragma once

#include <list>

#include "sandbox/sandbox.h"

namespace eagerpipe {

/// Finds out whether this machine can run a stage, without running the stage's code in the node.
class SandboxValidator {
 public:
  explicit SandboxValidator(SandboxFactory create_sandbox) : create_sandbox_(std::move(create_sandbox)) {}

  /// Creates the stage with index `stage_index`, and a processor for a new stream. `handle_result` later gets the cause
  /// of the failure, or an empty string.
  void validate_stage(const PipelineSpec& pipeline, size_t stage_index, std::function<void(std::string)> handle_result);

 private:
  SandboxFactory create_sandbox_;
  std::list<std::unique_ptr<Sandbox>> sandboxes_;
};

}  // namespace eagerpipe
