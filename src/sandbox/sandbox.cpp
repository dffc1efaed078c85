#include "sandbox/sandbox.h"

namespace eagerpipe {
namespace {

/// Collects one call's output. It becomes full at about the size at which a turn's output does in the node.
class ResultOutput final : public StageOutput {
 public:
  explicit ResultOutput(CallResult& result) : result_(result) {}

  void add_cost(std::chrono::nanoseconds cost, bool uses_cpu) override {
    result_.cost_ns += cost.count();
    result_.uses_cpu = uses_cpu;
  }

  void finish() { result_.output.resize(result_.output.size() - space_.size()); }

 private:
  static constexpr size_t kFullBytes = 256U << 10;

  void replace_space(size_t /*min_size*/) override {
    space_ = extend_call_output(result_.output, space_.size());
    is_full_ = result_.output.size() > kFullBytes;
  }

  CallResult& result_;
};

class InlineSandbox final : public Sandbox {
 public:
  InlineSandbox(EventLoop& loop, StageCreator create_stage, const SandboxSetup& setup, ResultHandler handler)
      : create_stage_(std::move(create_stage)),
        executor_(setup),
        task_(loop, [this, handler = std::move(handler)] { handler(execute()); }) {}

  void start_call(CallRequest request) override {
    request_ = std::move(request);
    task_.schedule();
  }

 private:
  CallResult execute() {
    if (request_.method == StageMethod::kCreateProcessor) {
      if (CallResult result = executor_.create_stage(create_stage_); result.status != CallStatus::kReturned) {
        return result;
      }
    }
    return executor_.execute(request_);
  }

  StageCreator create_stage_;
  CallExecutor executor_;
  CallRequest request_;
  Task task_;
};

}  // namespace

CallResult CallExecutor::create_stage(const StageCreator& creator) {
  try {
    stage_ = create_stage_checked(creator, setup_.stage);
    return {};
  } catch (const CallError& error) {
    return {.status = error.get_status(), .error = error.what()};
  }
}

CallResult CallExecutor::execute(const CallRequest& request) {
  try {
    CallResult result;
    ResultOutput output(result);
    result.return_value = processor_.call(*stage_, request.method, request.chunk, request.input, output, result.output);
    output.finish();
    result.state_bytes = processor_.get_state_bytes();
    return result;
  } catch (const CallError& error) {
    return {.status = error.get_status(), .error = error.what()};
  }
}

SandboxFactory make_inline_sandbox_factory(EventLoop& loop, StageCreator create_stage) {
  return [&loop, create_stage = std::move(create_stage)](const SandboxSetup& setup, Sandbox::ResultHandler handler) {
    return std::make_unique<InlineSandbox>(loop, create_stage, setup, std::move(handler));
  };
}

}  // namespace eagerpipe
