#include "pipeline/overlapped_pipeline.h"

#include <stdexcept>

#include "base/error.h"
#include "base/time.h"

namespace eagerpipe {

OverlappedPipeline::OverlappedPipeline(const PipelineSpec& spec, size_t split_index, StreamInfo info)
    : info_(std::move(info)),
      front_(spec, 0, split_index),
      front_stream_(front_.open_stream(info_)),
      future_back_(std::async(std::launch::async, [spec, split_index] {
        try {
          return std::make_unique<LocalPipeline>(spec, split_index, spec.stages.size());
        } catch (const std::invalid_argument& error) {
          throw Error(ExitCode::kBadConfiguration, error.what());
        }
      })) {}

void OverlappedPipeline::process_chunk(const ChunkInfo& chunk, ByteView bytes,
                                       const LocalPipeline::ResultHandler& handle_result) {
  Bytes& output = pending_chunks_.emplace_back(chunk, Bytes()).second;
  front_.process_chunk(front_stream_, chunk, bytes, [&](ByteView part) { append_bytes(output, part); });
  if (!back_) {
    pending_bytes_ += sizeof chunk + output.size();
    if (!chunk.is_last && pending_bytes_ <= kMaxPendingBytes &&
        future_back_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    back_ = future_back_.get();
    back_stream_ = back_->open_stream(info_);
  }
  for (const auto& [pending_chunk, input] : std::exchange(pending_chunks_, {})) {
    back_->process_chunk(back_stream_, pending_chunk, input, handle_result);
  }
}

}  // namespace eagerpipe
