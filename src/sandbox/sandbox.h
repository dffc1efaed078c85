// A sandbox runs one stream's processor apart from the node, so that a call that crashes or hangs does not end the
// node.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "eagerpipe/serialization.h"
#include "runtime/event_loop.h"
#include "sandbox/stage_call.h"

namespace eagerpipe {

struct SandboxSetup {
  StageSpec stage;
  StreamInfo stream;
  uint32_t pipeline_version = 0;
  uint32_t call_timeout_s = PipelineSpec::kDefaultCallTimeoutS;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(stage, stage.indicator_sets, stage.indicator_directory, stream, stream.lane_index, stream.lane_count,
            pipeline_version, call_timeout_s);
  }
};

/// The arguments of CheckedProcessor::call.
struct CallRequest {
  StageMethod method = StageMethod::kCreateProcessor;
  ChunkInfo chunk;
  Bytes input;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(method, chunk, input);
  }
};

struct CallResult {
  CallStatus status = CallStatus::kReturned;
  /// Empty for kReturned.
  std::string error;
  uint64_t return_value = 0;
  /// The call's output, or the snapshot.
  Bytes output;
  uint64_t state_bytes = 0;
  /// The sum of the call's StageOutput::add_cost.
  int64_t cost_ns = 0;
  bool uses_cpu = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(status, error, return_value, output, state_bytes, cost_ns, uses_cpu);
  }
};

/// Destroying a sandbox abandons its call, and does not block.
class Sandbox {
 public:
  /// Is called from the event loop, once per call. It may destroy the sandbox.
  using ResultHandler = std::function<void(CallResult)>;

  virtual ~Sandbox() = default;

  /// The first call is kCreateProcessor. The next may start once the previous one has returned kReturned.
  virtual void start_call(CallRequest request) = 0;
};

/// Never fails: a sandbox that cannot start reports that as the result of its first call.
using SandboxFactory = std::function<std::unique_ptr<Sandbox>(const SandboxSetup&, Sandbox::ResultHandler)>;

/// What runs inside a sandbox. Its methods report failures in their result.
class CallExecutor {
 public:
  explicit CallExecutor(SandboxSetup setup)
      : setup_(std::move(setup)), processor_(setup_.stream, setup_.pipeline_version) {}

  CallResult create_stage(const StageCreator& creator);
  /// Needs the stage.
  CallResult execute(const CallRequest& request);

 private:
  SandboxSetup setup_;
  std::unique_ptr<Stage> stage_;
  CheckedProcessor processor_;
};

/// Makes sandboxes whose calls run in later iterations of `loop`, for simulations, which have no child processes.
SandboxFactory make_inline_sandbox_factory(EventLoop& loop, StageCreator create_stage);

}  // namespace eagerpipe
