#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "eagerpipe/stage.h"
#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// Runs every stage in the calling thread: the sequential computation that a cluster's results must equal.
class LocalPipeline {
 public:
  /// Receives consecutive parts of a chunk's result.
  using ResultHandler = std::function<void(ByteView)>;

  /// One stream's processors. It must not outlive its pipeline.
  struct Stream {
    std::vector<std::unique_ptr<StreamProcessor>> processors;
  };

  /// Throws std::invalid_argument if `spec` is wrong.
  explicit LocalPipeline(const PipelineSpec& spec) : LocalPipeline(spec, 0, spec.stages.size()) {}
  /// Has only the stages from `begin_index` up to `end_index`.
  LocalPipeline(const PipelineSpec& spec, size_t begin_index, size_t end_index);
  ~LocalPipeline();

  /// `snapshots` is empty, or has one element per stage.
  Stream open_stream(const StreamInfo& info, const std::vector<Bytes>& snapshots = {});

  void process_chunk(Stream& stream, const ChunkInfo& chunk, ByteView bytes, const ResultHandler& handle_result) {
    process_parts(
        stream, chunk, [&] { return std::exchange(bytes, {}); }, handle_result);
  }
  /// `read_part` returns the chunk's next bytes, and none at its end.
  void process_parts(Stream& stream, const ChunkInfo& chunk, const std::function<ByteView()>& read_part,
                     const ResultHandler& handle_result);

 private:
  class Connector;

  uint32_t version_;
  std::vector<std::unique_ptr<Stage>> stages_;
  std::vector<std::unique_ptr<Connector>> connectors_;
};

}  // namespace eagerpipe
