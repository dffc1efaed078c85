// Checks a stage against the contract in stage.h. It needs no test framework.
#pragma once

#include <algorithm>
#include <random>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Collects a stage's output in memory.
class MemoryOutput final : public StageOutput {
 public:
  /// With `is_always_filling`, is_full() becomes true at the first write after each call of `drain`.
  explicit MemoryOutput(bool is_always_filling = false) : is_always_filling_(is_always_filling) {}

  /// Ends the state in which is_full() is true.
  void drain() {
    bytes_.resize(bytes_.size() - space_.size());
    space_ = {};
    is_full_ = false;
  }

  /// Returns what was written since the last call.
  Bytes take_bytes() {
    drain();
    return std::exchange(bytes_, {});
  }

 private:
  void replace_space(size_t min_size) override {
    constexpr size_t kMinSpaceBytes = 256;
    drain();
    const size_t size = std::max(min_size, kMinSpaceBytes);
    bytes_.resize(bytes_.size() + size);
    space_ = MutableByteView(bytes_).last(size);
    is_full_ = is_always_filling_;
  }

  bool is_always_filling_;
  Bytes bytes_;
};

/// Describes `chunks` as a whole stream.
inline std::vector<ChunkInfo> make_chunk_infos(const std::vector<Bytes>& chunks) {
  std::vector<ChunkInfo> infos;
  uint64_t offset = 0;
  for (const Bytes& chunk : chunks) {
    infos.push_back({.sequence = infos.size(),
                     .offset = offset,
                     .byte_count = static_cast<uint32_t>(chunk.size()),
                     .is_last = infos.size() + 1 == chunks.size()});
    offset += chunk.size();
  }
  return infos;
}

/// Passes one chunk to `processor`, in parts of `get_part_size()` > 0 bytes, and returns its output.
template <class PartSizeFunction>
Bytes run_chunk(StreamProcessor& processor, const ChunkInfo& info, ByteView input, MemoryOutput& output,
                PartSizeFunction&& get_part_size) {
  processor.begin_chunk(info, output);
  while (!input.empty()) {
    output.drain();
    // A copy, so that a sanitizer finds a pointer that the stage keeps or a read past the end.
    const Bytes part(input.begin(),
                     input.begin() + static_cast<ptrdiff_t>(std::min<size_t>(get_part_size(), input.size())));
    const size_t consumed_size = processor.process(part, output);
    if (consumed_size > part.size() || (consumed_size < part.size() && !output.is_full())) {
      throw std::logic_error("process returned a wrong size in chunk " + std::to_string(info.sequence));
    }
    input = input.subspan(consumed_size);
  }
  for (output.drain(); !processor.finish_chunk(info, output); output.drain()) {
    if (!output.is_full()) {
      throw std::logic_error("finish_chunk returned false with room left in chunk " + std::to_string(info.sequence));
    }
  }
  return output.take_bytes();
}

/// Returns the output of `stage` for each of `inputs`, which `infos` describe. It runs the stream twice: whole chunks
/// in one processor; and random parts, with a full output, in a processor that is restored from a snapshot before every
/// chunk. Throws std::logic_error, naming the chunk, if an output differs.
inline std::vector<Bytes> run_stage_checked(Stage& stage, const StreamInfo& stream, const std::vector<ChunkInfo>& infos,
                                            const std::vector<Bytes>& inputs, uint32_t seed = 1) {
  constexpr uint32_t kPipelineVersion = 1;
  std::minstd_rand random(seed);
  const auto get_random_size = [&random] {
    const uint32_t max_size = 1U << random() % 13;
    return 1 + random() % max_size;
  };
  const std::unique_ptr<StreamProcessor> reference = stage.create_processor(stream, kPipelineVersion, {});
  MemoryOutput reference_output;
  MemoryOutput full_output(true);
  Bytes snapshot;
  std::vector<Bytes> outputs;
  for (size_t index = 0; index < inputs.size(); ++index) {
    outputs.push_back(run_chunk(*reference, infos.at(index), inputs[index], reference_output, [] { return SIZE_MAX; }));
    const std::unique_ptr<StreamProcessor> restored =
        stage.create_processor(stream, kPipelineVersion, std::exchange(snapshot, {}));
    if (run_chunk(*restored, infos[index], inputs[index], full_output, get_random_size) != outputs.back()) {
      throw std::logic_error("the output of chunk " + std::to_string(index) +
                             " changes with the split of the input or after a snapshot");
    }
    restored->write_snapshot(snapshot);
  }
  return outputs;
}

}  // namespace eagerpipe
