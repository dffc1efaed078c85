// The interface of a pipeline stage.
//
// A stage's output for a chunk must be a function of its settings, its snapshot and the chunk's bytes alone. It must
// not depend on clocks, on how the input is split over calls, on other streams, on addresses or on the processor.
// The output of a pipeline's last stage is the chunk's result, as JSON Lines.
#pragma once

#include <chrono>
#include <cstring>
#include <memory>
#include <string_view>

#include "eagerpipe/bytes.h"
#include "eagerpipe/stream.h"

namespace eagerpipe {

/// Receives a stage's output. Written bytes travel downstream while the stage still computes.
class StageOutput {
 public:
  static constexpr size_t kMaxAllocationBytes = 16U << 10;

  virtual ~StageOutput() = default;

  /// Appends `size` <= kMaxAllocationBytes contiguous bytes, which the caller fills before its next call.
  uint8_t* allocate(size_t size) {
    if (size > space_.size()) {
      replace_space(size);
    }
    uint8_t* const start = space_.data();
    space_ = space_.subspan(size);
    return start;
  }

  /// Appends a copy of `bytes`.
  void write(ByteView bytes) {
    while (!bytes.empty()) {
      if (space_.empty()) {
        replace_space(1);
      }
      const size_t size = bytes.size() < space_.size() ? bytes.size() : space_.size();
      std::memcpy(allocate(size), bytes.data(), size);
      bytes = bytes.subspan(size);
    }
  }

  /// Appends a part of the current call's input. A large part is sent without a copy.
  virtual void forward(ByteView input_part) { write(input_part); }

  /// When true, the stage returns at its next record boundary. Writes still succeed.
  bool is_full() const { return is_full_; }

  /// Declares artificial work, for benchmarks. A node spends `cost` on the CPU, or idle if `uses_cpu` is false.
  virtual void add_cost(std::chrono::nanoseconds /*cost*/, bool /*uses_cpu*/) {}

 protected:
  /// Takes the bytes written so far and points space_ at no less than `min_size` bytes.
  virtual void replace_space(size_t min_size) = 0;

  MutableByteView space_;
  bool is_full_ = false;
};

/// One stage's state for one stream. Calls for a chunk are begin_chunk, process zero or more times, and finish_chunk.
/// Bad input is reported in the output; an exception counts as a crash of the stage. So does a call, including the
/// creation and the destruction, that exceeds the pipeline's `call_timeout_s` or writes more than 1 GiB.
class StreamProcessor {
 public:
  virtual ~StreamProcessor() = default;

  virtual void begin_chunk(const ChunkInfo& chunk, StageOutput& output) = 0;

  /// Consumes a prefix of `input`, which may start and end anywhere in a record, and returns its size. The size is
  /// less than `input.size()` only if `output.is_full()`. `input` is valid during the call.
  virtual size_t process(ByteView input, StageOutput& output) = 0;

  /// Writes the rest of the chunk's output and, if `chunk.is_last`, of the stream's. Returns false, only if
  /// `output.is_full()`, to be called again.
  virtual bool finish_chunk(const ChunkInfo& chunk, StageOutput& output) = 0;

  /// Appends the state to `snapshot`; nothing for a stateless stage. Called between chunks.
  virtual void write_snapshot(Bytes& snapshot) const = 0;

  /// Approximate memory held for this stream. Called after each chunk, so it should take constant time.
  virtual size_t get_state_bytes() const { return 0; }
};

/// A configured stage. One thread uses an instance and its processors, so they may share scratch memory. It outlives
/// its processors.
class Stage {
 public:
  virtual ~Stage() = default;

  /// `snapshot` is empty for a new stream, and may come from an earlier `pipeline_version` of the same stage type.
  /// Throws std::runtime_error if it is not valid.
  virtual std::unique_ptr<StreamProcessor> create_processor(const StreamInfo& stream, uint32_t pipeline_version,
                                                            ByteView snapshot) = 0;
};

/// Creates a stage from its settings, a JSON object. Throws std::invalid_argument, naming the setting, if one is wrong.
using StageFactory = std::unique_ptr<Stage> (*)(std::string_view settings_json);

}  // namespace eagerpipe
