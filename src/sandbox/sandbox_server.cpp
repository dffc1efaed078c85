#include <csignal>
#include <map>

#include <sys/prctl.h>
#include <unistd.h>

#include "sandbox/isolated_stage.h"
#include "sandbox/sandbox_protocol.h"

namespace eagerpipe {
namespace {

using Call = SandboxRequest::Call;

/// Collects one call's output. It is full early, because the parent cannot interrupt the call.
class ResponseOutput final : public StageOutput {
 public:
  explicit ResponseOutput(SandboxResponse& response) : response_(response) {}
  ~ResponseOutput() override { response_.bytes.resize(response_.bytes.size() - space_.size()); }

  void add_cost(std::chrono::nanoseconds cost, bool uses_cpu) override {
    response_.cost_ns += cost.count();
    response_.uses_cpu = uses_cpu;
  }

 private:
  void replace_space(size_t /*min_size*/) override {
    const size_t size = response_.bytes.size() - space_.size();
    response_.bytes.resize(size + kMaxAllocationBytes);
    space_ = MutableByteView(response_.bytes).subspan(size);
    is_full_ = size >= 2 * kMaxAllocationBytes;
  }

  SandboxResponse& response_;
};

void execute(const SandboxRequest& request, Stage& stage, std::unique_ptr<StreamProcessor>& processor,
             SandboxResponse& response) {
  ResponseOutput output(response);
  switch (request.call) {
    case Call::kCreate:
      processor = stage.create_processor(request.stream, request.pipeline_version, request.bytes);
      break;
    case Call::kBeginChunk:
      processor->begin_chunk(request.chunk, output);
      break;
    case Call::kProcess:
      response.return_value = processor->process(request.bytes, output);
      break;
    case Call::kFinishChunk:
      response.return_value = processor->finish_chunk(request.chunk, output) ? 1 : 0;
      break;
    default:
      processor->write_snapshot(response.bytes);
  }
}

}  // namespace

void serve_isolated_stage(const std::function<std::unique_ptr<Stage>(const StageSpec&)>& create_stage) {
  // A stage that hangs never sees the socket close.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Bytes message;
  if (!read_sandbox_message(STDIN_FILENO, message)) {
    return;
  }
  const std::unique_ptr<Stage> stage = create_stage(decode<StageSpec>(message));
  std::map<uint64_t, std::unique_ptr<StreamProcessor>> processors;
  while (read_sandbox_message(STDIN_FILENO, message)) {
    const auto request = decode<SandboxRequest>(message);
    if (request.call == Call::kDestroy) {
      processors.erase(request.processor_id);
      continue;
    }
    SandboxResponse response;
    try {
      execute(request, *stage, processors[request.processor_id], response);
    } catch (const std::exception& error) {
      response = {.error = std::string("the stage threw an exception: ") + error.what()};
    }
    write_sandbox_message(STDIN_FILENO, encode(response));
  }
}

}  // namespace eagerpipe
