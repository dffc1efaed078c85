#include "sandbox/stage_call.h"

#include <array>

#include <fmt/format.h>

#include "base/error.h"
#include "base/paced_snapshot.h"

namespace eagerpipe {
namespace {

/// Stage code may throw any type.
std::string describe_current_exception() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "an exception that is not a std::exception";
  }
}

void check_call_output_size(size_t size) {
  if (size > kMaxCallOutputBytes) {
    throw std::length_error(fmt::format("one call wrote more than {} bytes", kMaxCallOutputBytes));
  }
}

auto call_checked(StageMethod method, const auto& call) {
  try {
    return call();
  } catch (...) {
    throw CallError(CallStatus::kStageFailed,
                    fmt::format("{} failed: {}", get_method_name(method), describe_current_exception()));
  }
}

}  // namespace

std::string_view get_method_name(StageMethod method) {
  constexpr std::array kNames{"create_processor", "begin_chunk",    "process",
                              "finish_chunk",     "write_snapshot", "the destructor"};
  return kNames.at(static_cast<size_t>(method));
}

std::unique_ptr<Stage> create_stage_checked(const StageCreator& create_stage, const StageSpec& spec) {
  try {
    if (std::unique_ptr<Stage> stage = create_stage(spec)) {
      return stage;
    }
  } catch (...) {
    throw CallError(CallStatus::kStageUnusable, describe_current_exception());
  }
  throw CallError(CallStatus::kStageUnusable, "the stage's factory returned null");
}

uint64_t CheckedProcessor::call(Stage& stage, StageMethod method, const ChunkInfo& chunk, ByteView input,
                                StageOutput& output, Bytes& snapshot) {
  EAGERPIPE_CHECK((processor_ == nullptr) == (method == StageMethod::kCreateProcessor));
  return call_checked(method, [&] { return dispatch(stage, method, chunk, input, output, snapshot); });
}

bool CheckedProcessor::begin_paced_snapshot() {
  auto* const source = dynamic_cast<PacedSnapshotSource*>(processor_.get());
  return source != nullptr && call_checked(StageMethod::kWriteSnapshot, [&] { return source->begin_paced_snapshot(); });
}

std::optional<Bytes> CheckedProcessor::continue_paced_snapshot() {
  return call_checked(StageMethod::kWriteSnapshot, [this] {
    std::optional<Bytes> snapshot = dynamic_cast<PacedSnapshotSource&>(*processor_).continue_paced_snapshot();
    check_call_output_size(snapshot ? snapshot->size() : 0);
    return snapshot;
  });
}

uint64_t CheckedProcessor::dispatch(Stage& stage, StageMethod method, const ChunkInfo& chunk, ByteView input,
                                    StageOutput& output, Bytes& snapshot) {
  switch (method) {
    case StageMethod::kCreateProcessor:
      processor_ = stage.create_processor(stream_, pipeline_version_, input);
      if (processor_ == nullptr) {
        throw std::logic_error("it returned null");
      }
      state_bytes_ = processor_->get_state_bytes();
      return 0;
    case StageMethod::kBeginChunk:
      processor_->begin_chunk(chunk, output);
      return 0;
    case StageMethod::kProcess: {
      // A call that makes no progress would be repeated forever, and no single call would exceed the time limit.
      const size_t size = processor_->process(input, output);
      if (size > input.size() || (size == 0 && !output.is_full())) {
        throw std::logic_error(fmt::format("it returned {} for an input of {} bytes", size, input.size()));
      }
      return size;
    }
    case StageMethod::kFinishChunk:
      if (processor_->finish_chunk(chunk, output)) {
        state_bytes_ = processor_->get_state_bytes();
        return 1;
      }
      if (!output.is_full()) {
        throw std::logic_error("it returned false although the output is not full");
      }
      return 0;
    case StageMethod::kWriteSnapshot:
      processor_->write_snapshot(snapshot);
      check_call_output_size(snapshot.size());
      return 0;
    case StageMethod::kDestroy:
      destroy();
  }
  return 0;
}

MutableByteView extend_call_output(Bytes& bytes, size_t unused_bytes) {
  const size_t size = bytes.size() - unused_bytes;
  check_call_output_size(size);
  bytes.resize(size + StageOutput::kMaxAllocationBytes);
  return MutableByteView(bytes).subspan(size);
}

}  // namespace eagerpipe
