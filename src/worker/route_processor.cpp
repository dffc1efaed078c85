#include "worker/route_processor.h"

#include "base/error.h"

namespace eagerpipe {
namespace {

/// Restoring a built-in stage from more is slow without a fault, so the watchdog does not learn its stream. In
/// isolation, each of its snapshots would stall it for as long.
constexpr size_t kLargeSnapshotBytes = 64U << 20;

}  // namespace

StageCall get_stage_call(StageMethod method) {
  if (method == StageMethod::kCreateProcessor) {
    return StageCall::kRestore;
  }
  return method == StageMethod::kWriteSnapshot ? StageCall::kSnapshot : StageCall::kChunk;
}

RouteProcessor::RouteProcessor(StageHost& host, const RouteOpen& route, const PipelineSpec& pipeline,
                               std::function<void()> on_result)
    : host_(host),
      version_(host.acquire_version(pipeline)),
      call_{.stream_id = route.stream_id,
            .timeout_s = version_->call_timeout_s,
            .partition = route.partition,
            .stage_index = static_cast<uint8_t>(host.get_stage_index())},
      is_isolated_((route.isolated_stages & make_stage_set(host.get_stage_index())) != 0),
      local_(route.stream, route.pipeline_version),
      route_(route),
      on_result_(std::move(on_result)) {}

void RouteProcessor::destroy_state() {
  if (sandbox_ != nullptr) {
    host_.destroy_sandbox(std::move(sandbox_));
  }
  call_.method = StageMethod::kDestroy;
  const CallSlot::Scope scope(host_.get_call_slot(), call_);
  local_.destroy();
}

bool RouteProcessor::load_stage() {
  if (is_isolated_) {
    return true;
  }
  host_.load_stage(*version_, call_);
  is_waiting_ = version_->is_loading();
  if (is_waiting_) {
    version_->waiters.push(*this);
  } else if (version_->stage == nullptr) {
    throw CallError(CallStatus::kStageUnusable, version_->error);
  }
  return !is_waiting_;
}

std::optional<uint64_t> RouteProcessor::start_call(StageMethod method, const ChunkInfo& chunk, ByteView input,
                                                   TurnOutput& output, Bytes& deferred_output) {
  EAGERPIPE_CHECK(!is_waiting_ && result_ == nullptr && deferred_output.empty());
  call_.method = method;
  call_.sequence = chunk.sequence;
  if (is_isolated_) {
    start_sandbox_call(chunk, input);
    return std::nullopt;
  }
  RunningCall published_call = call_;
  if (method == StageMethod::kCreateProcessor && input.size() > kLargeSnapshotBytes && !version_->spec.is_plugin()) {
    published_call.stream_id = 0;
  }
  const CallSlot::Scope scope(host_.get_call_slot(), published_call);
  const uint64_t return_value = local_.call(*version_->stage, method, chunk, input, output, deferred_output);
  if (output.has_overflow()) {
    deferred_output = output.take_overflow();
  }
  return return_value;
}

bool RouteProcessor::begin_paced_snapshot() {
  if (is_isolated_ || version_->spec.is_plugin()) {
    return false;
  }
  call_.method = StageMethod::kWriteSnapshot;
  const CallSlot::Scope scope(host_.get_call_slot(), call_);
  return local_.begin_paced_snapshot();
}

std::optional<Bytes> RouteProcessor::continue_paced_snapshot() {
  call_.method = StageMethod::kWriteSnapshot;
  const CallSlot::Scope scope(host_.get_call_slot(), call_);
  return local_.continue_paced_snapshot();
}

void RouteProcessor::start_sandbox_call(const ChunkInfo& chunk, ByteView input) {
  is_waiting_ = true;
  if (call_.method != StageMethod::kCreateProcessor) {
    sandbox_->start_call({call_.method, chunk, Bytes(input.begin(), input.end())});
    return;
  }
  waiting_snapshot_.assign(input.begin(), input.end());
  host_.wait_for_sandbox(*this);
}

void RouteProcessor::resume_call() {
  if (!is_isolated_) {
    is_waiting_ = false;
    on_result_();
    return;
  }
  const SandboxSetup setup{version_->spec, route_.stream, route_.pipeline_version, version_->call_timeout_s};
  sandbox_ = host_.create_sandbox(setup, [this](CallResult result) {
    is_waiting_ = false;
    result_ = std::make_unique<CallResult>(std::move(result));
    on_result_();
  });
  sandbox_->start_call({.input = std::exchange(waiting_snapshot_, Bytes())});
}

uint64_t RouteProcessor::take_result(TurnOutput& output, Bytes& deferred_output) {
  EAGERPIPE_CHECK(result_ != nullptr && deferred_output.empty());
  const std::unique_ptr<CallResult> result = std::move(result_);
  if (result->status != CallStatus::kReturned) {
    throw CallError(result->status, result->error);
  }
  if (result->cost_ns > 0) {
    output.add_cost(Duration(result->cost_ns), result->uses_cpu);
  }
  sandbox_state_bytes_ = result->state_bytes;
  deferred_output = std::move(result->output);
  return result->return_value;
}

}  // namespace eagerpipe
