#include "sandbox/sandbox_validator.h"

namespace eagerpipe {

void SandboxValidator::validate_stage(const PipelineSpec& pipeline, size_t stage_index,
                                      std::function<void(std::string)> handle_result) {
  const SandboxSetup setup{.stage = pipeline.stages.at(stage_index),
                           .stream = {.tenant = "default", .name = "validation"},
                           .pipeline_version = pipeline.version,
                           .call_timeout_s = pipeline.call_timeout_s};
  const auto sandbox = sandboxes_.emplace(sandboxes_.end());
  *sandbox = create_sandbox_(setup, [this, sandbox, handle_result = std::move(handle_result)](CallResult result) {
    sandboxes_.erase(sandbox);
    handle_result(std::move(result.error));
  });
  (*sandbox)->start_call({.method = StageMethod::kCreateProcessor});
}

}  // namespace eagerpipe
