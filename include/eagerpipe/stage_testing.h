// Calls a stage as a node may: with any input boundaries, an output that fills up, and restarts from snapshots.
// It needs no test framework: a breach of the contract in stage.h is a std::logic_error.
#pragma once

#include <random>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "eagerpipe/records.h"

namespace eagerpipe::testing {

struct DriverOptions {
  uint64_t seed = 0;
  /// Each call gets 1 to this many bytes; 0 gives it the whole chunk.
  size_t max_call_bytes = 0;
  /// The output is full after about this many bytes in one call.
  size_t full_output_bytes = SIZE_MAX;
  bool restores_after_each_chunk = false;
  StreamInfo stream{"default", "test"};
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

/// Returns one record, as input for a stage after `reassembly`.
template <class Body>
std::string encode_record(const Body& body, std::string_view tail = {}) {
  const RecordHeader header{static_cast<uint32_t>(sizeof header + sizeof body + tail.size()), Body::kType};
  std::string record(reinterpret_cast<const char*>(&header), sizeof header);
  record.append(reinterpret_cast<const char*>(&body), sizeof body).append(tail);
  return record;
}

inline void require(bool condition, const char* breach, const TestChunk& chunk) {
  if (!condition) {
    throw std::logic_error("chunk " + std::to_string(chunk.info.sequence) + ": " + breach);
  }
}

class StageDriver final : private StageOutput {
 public:
  explicit StageDriver(Stage& stage, DriverOptions options = {}, ByteView snapshot = {})
      : stage_(stage),
        options_(std::move(options)),
        random_(options_.seed),
        processor_(stage.create_processor(options_.stream, 1, snapshot)) {}

  /// Returns the chunk as the next stage gets it.
  TestChunk run_chunk(const TestChunk& chunk) {
    processor_->begin_chunk(chunk.info, *this);
    for (ByteView rest = to_bytes(chunk.bytes); !rest.empty();) {
      const size_t max_size = options_.max_call_bytes == 0 ? rest.size() : 1 + random_() % options_.max_call_bytes;
      // An exact copy, so that AddressSanitizer sees reads outside the call's input or after the call.
      const Bytes input(rest.data(), rest.data() + std::min(max_size, rest.size()));
      end_call();
      const size_t consumed_bytes = processor_->process(input, *this);
      require(consumed_bytes == input.size() || (consumed_bytes < input.size() && is_full_),
              "process returned a wrong size", chunk);
      rest = rest.subspan(consumed_bytes);
    }
    for (end_call(); !processor_->finish_chunk(chunk.info, *this); end_call()) {
      require(is_full_, "finish_chunk returned false although the output is not full", chunk);
    }
    end_call();
    max_state_bytes = std::max(max_state_bytes, processor_->get_state_bytes());
    if (options_.restores_after_each_chunk && !chunk.info.is_last) {
      processor_ = stage_.create_processor(options_.stream, 1, take_snapshot());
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
  std::unique_ptr<StreamProcessor> processor_;
  std::string output_;
  size_t call_start_ = 0;
};

/// Returns the output of `stage` for the stream `chunks`, after checking that it is the same when the input is split at
/// random and the output fills up, and when the processor is restored from its snapshot after each chunk.
inline std::vector<TestChunk> check_stage(Stage& stage, const std::vector<TestChunk>& chunks, uint64_t seed = 1) {
  StageDriver reference(stage);
  StageDriver split(stage, {.seed = seed, .max_call_bytes = 100, .full_output_bytes = 0});
  StageDriver restored(stage, {.restores_after_each_chunk = true});
  std::vector<TestChunk> outputs;
  for (const TestChunk& chunk : chunks) {
    const TestChunk& expected = outputs.emplace_back(reference.run_chunk(chunk));
    require(split.run_chunk(chunk) == expected, "the output depends on how the input is split, or on other streams",
            chunk);
    require(restored.run_chunk(chunk) == expected, "the output differs after a snapshot", chunk);
  }
  return outputs;
}

}  // namespace eagerpipe::testing
