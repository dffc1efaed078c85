#pragma once

#include <future>

#include "pipeline/local_pipeline.h"

namespace eagerpipe {

/// Runs one stream as LocalPipeline does, but another thread creates the stages from `split_index` on. The earlier
/// stages run meanwhile and their output waits, so the parsing of a long indicator list does not delay the analysis.
class OverlappedPipeline {
 public:
  /// Throws Error (kBadConfiguration) from process_chunk, before any result, if a later stage's settings are wrong.
  OverlappedPipeline(const PipelineSpec& spec, size_t split_index, StreamInfo info);

  /// `handle_result` gets the results of earlier chunks too, and all that remain with the last chunk.
  void process_chunk(const ChunkInfo& chunk, ByteView bytes, const LocalPipeline::ResultHandler& handle_result);

 private:
  /// With more, process_chunk waits for the later stages.
  static constexpr size_t kMaxPendingBytes = 64U << 20;

  const StreamInfo info_;
  LocalPipeline front_;
  LocalPipeline::Stream front_stream_;
  std::future<std::unique_ptr<LocalPipeline>> future_back_;
  std::unique_ptr<LocalPipeline> back_;
  LocalPipeline::Stream back_stream_;
  std::vector<std::pair<ChunkInfo, Bytes>> pending_chunks_;
  size_t pending_bytes_ = 0;
};

}  // namespace eagerpipe
