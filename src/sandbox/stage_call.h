// One call of stage code, as both a node and its child processes make it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "eagerpipe/stage.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// The most that one call may write, as output or as a snapshot. It is a constant, because a node's configuration must
/// not decide whether a chunk has a result.
inline constexpr size_t kMaxCallOutputBytes = 1U << 30;

using StageCreator = std::function<std::unique_ptr<Stage>(const StageSpec&)>;

enum class StageMethod : uint8_t { kCreateProcessor, kBeginChunk, kProcess, kFinishChunk, kWriteSnapshot, kDestroy };

std::string_view get_method_name(StageMethod method);

enum class CallStatus : uint8_t {
  kReturned,
  /// The stage's code threw, crashed, exceeded its time limit or broke the contract of stage.h.
  kStageFailed,
  /// The stage cannot be created from its StageSpec.
  kStageUnusable,
  /// The call did not complete, through no known fault of the stage.
  kUnavailable,
};

class CallError : public std::runtime_error {
 public:
  CallError(CallStatus status, const std::string& message) : std::runtime_error(message), status_(status) {}

  CallStatus get_status() const { return status_; }

 private:
  CallStatus status_;
};

/// Returns the stage. Throws CallError (kStageUnusable) in place of whatever its factory throws.
std::unique_ptr<Stage> create_stage_checked(const StageCreator& create_stage, const StageSpec& spec);

/// Owns one stream's processor, and checks each call against the contract of stage.h.
class CheckedProcessor {
 public:
  /// `stream` outlives the processor.
  CheckedProcessor(const StreamInfo& stream, uint32_t pipeline_version)
      : stream_(stream), pipeline_version_(pipeline_version) {}

  /// `input` is the snapshot for kCreateProcessor, and the data for kProcess. kWriteSnapshot fills `snapshot`.
  /// Returns the result of `process` or `finish_chunk`, or 0. Throws CallError (kStageFailed).
  uint64_t call(Stage& stage, StageMethod method, const ChunkInfo& chunk, ByteView input, StageOutput& output,
                Bytes& snapshot);
  /// These two are PacedSnapshotSource's, for a built-in stage. They throw CallError (kStageFailed).
  bool begin_paced_snapshot();
  std::optional<Bytes> continue_paced_snapshot();
  void destroy() { processor_.reset(); }

  const StreamProcessor* get() const { return processor_.get(); }
  /// As of the last restore or finished chunk, so that reading it runs no stage code.
  size_t get_state_bytes() const { return state_bytes_; }

 private:
  uint64_t dispatch(Stage& stage, StageMethod method, const ChunkInfo& chunk, ByteView input, StageOutput& output,
                    Bytes& snapshot);

  const StreamInfo& stream_;
  uint32_t pipeline_version_;
  std::unique_ptr<StreamProcessor> processor_;
  size_t state_bytes_ = 0;
};

/// Makes room for a call's output at the end of `bytes`, whose last `unused_bytes` are not written yet, and returns
/// that room. Throws std::length_error beyond kMaxCallOutputBytes.
MutableByteView extend_call_output(Bytes& bytes, size_t unused_bytes);

}  // namespace eagerpipe
