#include "pipeline/local_pipeline.h"

#include <stdexcept>

#include "base/error.h"
#include "pipeline/payload_forwarding.h"
#include "pipeline/stage_registry.h"

namespace eagerpipe {

/// Passes a stage's output on in parts that fit the cache. It is never full, so no stage suspends.
class LocalPipeline::Connector final : public StageOutput {
 public:
  /// Discards whatever a call that threw left behind.
  void connect(ResultHandler receive) {
    receive_ = std::move(receive);
    space_ = buffer_;
  }

  void flush() {
    const size_t size = buffer_.size() - space_.size();
    space_ = buffer_;
    if (size > 0) {
      receive_(ByteView(buffer_).first(size));
    }
  }

 private:
  void replace_space(size_t /*min_size*/) override { flush(); }

  Bytes buffer_ = Bytes(4 * kMaxAllocationBytes);
  ResultHandler receive_;
};

namespace {

void process_all(StreamProcessor& processor, ByteView input, StageOutput& output) {
  EAGERPIPE_CHECK(processor.process(input, output) == input.size());
}

}  // namespace

LocalPipeline::LocalPipeline(const PipelineSpec& spec, size_t begin_index, size_t end_index) : version_(spec.version) {
  if (spec.stages.empty()) {
    throw std::invalid_argument("a pipeline needs at least one stage");
  }
  for (size_t index = begin_index; index < end_index; ++index) {
    stages_.push_back(create_stage(resolve_stage_spec(spec, index)));
    connectors_.push_back(std::make_unique<Connector>());
  }
}

LocalPipeline::~LocalPipeline() = default;

LocalPipeline::Stream LocalPipeline::open_stream(const StreamInfo& info, const std::vector<Bytes>& snapshots) {
  EAGERPIPE_CHECK(snapshots.empty() || snapshots.size() == stages_.size());
  Stream stream;
  for (size_t index = 0; index < stages_.size(); ++index) {
    const ByteView snapshot = snapshots.empty() ? ByteView() : snapshots[index];
    stream.processors.push_back(stages_[index]->create_processor(info, version_, snapshot));
  }
  return stream;
}

void LocalPipeline::process_parts(Stream& stream, const ChunkInfo& chunk, const std::function<ByteView()>& read_part,
                                  const ResultHandler& handle_result) {
  // The last stage begins first, so that each stage has begun before its input arrives.
  for (size_t index = stages_.size(); index-- > 0;) {
    if (index + 1 == stages_.size()) {
      connectors_[index]->connect(std::cref(handle_result));
    } else {
      connectors_[index]->connect([&next = *stream.processors[index + 1], &output = *connectors_[index + 1]](
                                      ByteView part) { process_all(next, part, output); });
    }
    stream.processors[index]->begin_chunk(chunk, *connectors_[index]);
  }
  for (ByteView bytes; !(bytes = read_part()).empty();) {
    process_all(*stream.processors[0], bytes, *connectors_[0]);
  }
  for (size_t index = 0; index < stages_.size(); ++index) {
    EAGERPIPE_CHECK(stream.processors[index]->finish_chunk(chunk, *connectors_[index]));
    connectors_[index]->flush();
  }
}

}  // namespace eagerpipe
