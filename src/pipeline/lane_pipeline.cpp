#include "pipeline/lane_pipeline.h"

#include "lanes/record_merger.h"
#include "pipeline/capture_stage.h"

namespace eagerpipe {
namespace {

/// A lane's bytes are gathered in parts that stay in the cache.
constexpr size_t kPartBytes = 256U << 10;

}  // namespace

LanePipeline::LanePipeline(const PipelineSpec& spec, const StreamInfo& stream, uint16_t lane_count,
                           LocalPipeline::ResultHandler handle_result)
    : handle_result_(std::move(handle_result)) {
  const size_t lane_stage_count = count_lane_stages(spec);
  if (lane_stage_count == 0) {
    throw std::invalid_argument(std::string(kLanePipelineRequirement));
  }
  for (StreamInfo lane = stream; lane.lane_index < lane_count; ++lane.lane_index) {
    lane.lane_count = lane_count;
    lanes_.emplace_back(spec, 0, lane_stage_count, lane);
    lane_outputs_.emplace_back(kQueueLength);
  }
  for (size_t index = lane_stage_count; index < spec.stages.size(); ++index) {
    merged_stages_.emplace_back(spec, index, index + 1, stream);
  }
}

void LanePipeline::process_chunk(const ChunkInfo& chunk, Bytes bytes) {
  if (chunk.sequence == 0) {
    start_thread([this] { split_rounds(); });
    for (size_t index = 0; index < lanes_.size(); ++index) {
      start_thread([this, index] { run_lane(index); });
    }
    start_thread([this] { merge_rounds(); });
    for (size_t index = 0; index < merged_stages_.size(); ++index) {
      start_thread([this, index] { run_merged_stage(index); });
    }
  }
  if (!rounds_.push(std::make_shared<Round>(chunk, std::move(bytes))) || chunk.is_last) {
    threads_.clear();
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }
}

void LanePipeline::start_thread(std::function<void()> function) {
  threads_.emplace_back([this, function = std::move(function)] {
    try {
      function();
    } catch (...) {
      const std::scoped_lock lock(failure_mutex_);
      failure_ = failure_ ? failure_ : std::current_exception();
      close_queues();
    }
  });
}

void LanePipeline::close_queues() {
  rounds_.close();
  std::ranges::for_each(lanes_, [](auto& lane) { lane.inputs.close(); });
  std::ranges::for_each(lane_outputs_, &BlockingQueue<Records>::close);
  std::ranges::for_each(merged_stages_, [](auto& stage) { stage.inputs.close(); });
}

void LanePipeline::split_rounds() {
  LaneSplitter splitter(lanes_.size());
  for (std::shared_ptr<Round> round; (round == nullptr || !round->chunk.is_last) && rounds_.pop(round);) {
    splitter.split_round(*round);
    for (auto& lane : lanes_) {
      lane.inputs.push(round);
    }
  }
}

void LanePipeline::run_lane(size_t lane_index) {
  auto& lane = lanes_[lane_index];
  Bytes part(kPartBytes);
  ChunkInfo chunk;
  for (std::shared_ptr<const Round> round; !chunk.is_last && lane.inputs.pop(round); round.reset()) {
    chunk = round->describe_lane_chunk(lane_index, chunk.offset + chunk.byte_count);
    LaneChunk::Reader reader(round->lanes[lane_index]);
    Records output{round->chunk};
    lane.pipeline.process_parts(
        lane.stream, chunk, [&] { return ByteView(part).first(reader.read_bytes(part)); },
        [&](ByteView bytes) { append_bytes(output.bytes, bytes); });
    lane_outputs_[lane_index].push(std::move(output));
  }
}

void LanePipeline::merge_rounds() {
  ChunkInfo next;
  for (Records lane; !lane.chunk.is_last;) {
    std::optional<RecordMerger> merger;
    for (size_t index = 0; index < lanes_.size(); ++index) {
      if (!lane_outputs_[index].pop(lane)) {
        return;
      }
      if (!merger) {
        merger.emplace(lane.chunk, std::vector<uint64_t>(lanes_.size()));
      }
      merger->add_input(index, lane.bytes);
      merger->end_input(index);
    }
    for (RecordMerger::Chunk chunk; !chunk.ends_round;) {
      merger->merge_records();
      chunk = merger->take_chunk(next.sequence++, next.offset);
      next.offset += chunk.info.byte_count;
      merged_stages_.front().inputs.push({chunk.info, std::move(chunk.bytes)});
    }
  }
}

void LanePipeline::run_merged_stage(size_t index) {
  auto& stage = merged_stages_[index];
  for (Records input; !input.chunk.is_last && stage.inputs.pop(input);) {
    if (index + 1 == merged_stages_.size()) {
      stage.pipeline.process_chunk(stage.stream, input.chunk, input.bytes, handle_result_);
    } else {
      Records output{input.chunk};
      stage.pipeline.process_chunk(stage.stream, input.chunk, input.bytes,
                                   [&](ByteView bytes) { append_bytes(output.bytes, bytes); });
      merged_stages_[index + 1].inputs.push(std::move(output));
    }
  }
}

}  // namespace eagerpipe
