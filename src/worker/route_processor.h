#pragma once

#include <optional>

#include "protocol/route_messages.h"
#include "worker/stage_host.h"
#include "worker/turn_output.h"

namespace eagerpipe {

/// The section of a route in which `method` is called. A destructor counts as a part of the last chunk.
StageCall get_stage_call(StageMethod method);

/// Makes one route's stage calls: in the node, where each is published for the watchdog, or in a sandbox if the route
/// is isolated at this stage.
class RouteProcessor final : StageHost::Waiter {
 public:
  /// `route` outlives the processor. `on_result` runs when `take_result` has become possible.
  RouteProcessor(StageHost& host, const RouteOpen& route, const PipelineSpec& pipeline,
                 std::function<void()> on_result);
  RouteProcessor(const RouteProcessor&) = delete;
  RouteProcessor& operator=(const RouteProcessor&) = delete;
  ~RouteProcessor() { destroy_state(); }

  /// The next call must be kCreateProcessor.
  void destroy_state();

  /// Precedes kCreateProcessor. Returns false while the stage's factory runs; `on_result` follows. Throws CallError.
  bool load_stage();
  /// Like CheckedProcessor::call. `deferred_output`, which is empty, gets the snapshot, or the output that `output` had
  /// no room for. Returns nothing if the call continues in the sandbox. Throws CallError.
  std::optional<uint64_t> start_call(StageMethod method, const ChunkInfo& chunk, ByteView input, TurnOutput& output,
                                     Bytes& deferred_output);
  /// Completes the sandbox's call in the same way.
  uint64_t take_result(TurnOutput& output, Bytes& deferred_output);

  /// As in CheckedProcessor. Neither a plugin nor an isolated route has paced snapshots.
  bool begin_paced_snapshot();
  std::optional<Bytes> continue_paced_snapshot();

  bool is_isolated() const { return is_isolated_; }
  bool has_sandbox() const { return sandbox_ != nullptr; }
  /// A call runs in the sandbox, or waits for one or for the factory.
  bool is_waiting() const { return is_waiting_; }
  bool has_result() const { return result_ != nullptr; }
  /// The current or last call.
  const RunningCall& get_call() const { return call_; }
  uint64_t get_sample_count() const { return host_.get_call_slot().get_sample_count(); }
  /// Null if the route is isolated.
  const StreamProcessor* get_local_processor() const { return local_.get(); }
  size_t get_state_bytes() const { return is_isolated_ ? sandbox_state_bytes_ : local_.get_state_bytes(); }

 private:
  void start_sandbox_call(const ChunkInfo& chunk, ByteView input);
  void resume_call() override;

  StageHost& host_;
  std::shared_ptr<StageHost::Version> version_;
  RunningCall call_;
  bool is_isolated_;
  bool is_waiting_ = false;
  CheckedProcessor local_;
  std::unique_ptr<CallResult> result_;
  std::unique_ptr<Sandbox> sandbox_;
  size_t sandbox_state_bytes_ = 0;
  /// The input of a kCreateProcessor call that has not started.
  Bytes waiting_snapshot_;
  const RouteOpen& route_;
  std::function<void()> on_result_;
};

}  // namespace eagerpipe
