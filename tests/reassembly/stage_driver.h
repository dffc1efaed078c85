// Calls a stage as a node may: with any input boundaries, an output that fills up, and restarts from snapshots.
#pragma once

#include <random>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "eagerpipe/stage.h"

namespace eagerpipe::testing {

struct DriverOptions {
  uint64_t seed = 0;
  /// Each call gets 1 to this many bytes; 0 gives it the whole chunk.
  size_t max_call_bytes = 0;
  /// The output is full after about this many bytes in one call.
  size_t full_output_bytes = SIZE_MAX;
  bool restores_after_each_chunk = false;
};

struct TestChunk {
  ChunkInfo info;
  std::string bytes;

  bool operator==(const TestChunk&) const = default;
};

/// Cuts `bytes` by size alone, also inside records.
inline std::vector<TestChunk> make_chunks(std::string_view bytes, size_t chunk_bytes = kMaxChunkBytes) {
  std::vector<TestChunk> chunks;
  for (size_t offset = 0; chunks.empty() || offset < bytes.size(); offset += chunk_bytes) {
    const std::string part(bytes.substr(offset, chunk_bytes));
    chunks.push_back(
        {{.sequence = chunks.size(), .offset = offset, .byte_count = static_cast<uint32_t>(part.size())}, part});
  }
  chunks.back().info.is_last = true;
  return chunks;
}

class StageDriver final : private StageOutput {
 public:
  explicit StageDriver(Stage& stage, DriverOptions options = {}, ByteView snapshot = {})
      : stage_(stage),
        options_(options),
        random_(options.seed),
        processor_(stage.create_processor(stream_, 1, snapshot)) {}

  /// Returns the chunk as the next stage gets it.
  TestChunk run_chunk(const TestChunk& chunk) {
    processor_->begin_chunk(chunk.info, *this);
    for (ByteView rest = to_bytes(chunk.bytes); !rest.empty();) {
      const size_t max_size = options_.max_call_bytes == 0 ? rest.size() : 1 + random_() % options_.max_call_bytes;
      // An exact copy, so that AddressSanitizer sees reads outside the call's input or after the call.
      const Bytes input(rest.data(), rest.data() + std::min(max_size, rest.size()));
      end_call();
      const size_t consumed_bytes = processor_->process(input, *this);
      EAGERPIPE_CHECK(consumed_bytes == input.size() || is_full_);
      rest = rest.subspan(consumed_bytes);
    }
    for (end_call(); !processor_->finish_chunk(chunk.info, *this); end_call()) {
      EAGERPIPE_CHECK(is_full_);
    }
    end_call();
    max_state_bytes = std::max(max_state_bytes, processor_->get_state_bytes());
    if (options_.restores_after_each_chunk && !chunk.info.is_last) {
      processor_ = stage_.create_processor(stream_, 1, take_snapshot());
    }
    call_start_ = 0;
    return {chunk.info, std::exchange(output_, {})};
  }

  std::vector<TestChunk> run_chunks(const std::vector<TestChunk>& chunks) {
    std::vector<TestChunk> outputs;
    outputs.reserve(chunks.size());
    for (const TestChunk& chunk : chunks) {
      outputs.push_back(run_chunk(chunk));
    }
    return outputs;
  }

  Bytes take_snapshot() const {
    Bytes snapshot;
    processor_->write_snapshot(snapshot);
    return snapshot;
  }

  /// Measured between chunks.
  size_t max_state_bytes = 0;
  size_t max_call_output_bytes = 0;

 private:
  void replace_space(size_t min_size) override {
    const size_t size = output_.size() - space_.size();
    output_.resize(size + std::max<size_t>(min_size, 256));
    space_ = MutableByteView(reinterpret_cast<uint8_t*>(output_.data()), output_.size()).subspan(size);
    is_full_ = size - call_start_ >= options_.full_output_bytes;
  }

  void end_call() {
    output_.resize(output_.size() - space_.size());
    max_call_output_bytes = std::max(max_call_output_bytes, output_.size() - call_start_);
    call_start_ = output_.size();
    space_ = {};
    is_full_ = false;
  }

  Stage& stage_;
  DriverOptions options_;
  std::mt19937_64 random_;
  StreamInfo stream_{"default", "test"};
  std::unique_ptr<StreamProcessor> processor_;
  std::string output_;
  size_t call_start_ = 0;
};

}  // namespace eagerpipe::testing
