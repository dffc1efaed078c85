#pragma once

#include <deque>
#include <exception>
#include <mutex>
#include <thread>

#include "base/blocking_queue.h"
#include "lanes/lane_splitter.h"
#include "pipeline/local_pipeline.h"

namespace eagerpipe {

/// Runs one stream in lanes, which is the computation that a cluster's results must equal. The split, each lane, the
/// merge and each later stage have a thread.
class LanePipeline {
 public:
  /// One of the threads calls `handle_result`. Throws std::invalid_argument if `spec` is wrong or cannot have lanes.
  LanePipeline(const PipelineSpec& spec, const StreamInfo& stream, uint16_t lane_count,
               LocalPipeline::ResultHandler handle_result);
  ~LanePipeline() { close_queues(); }

  /// After the last chunk, it waits for all results. Throws the first exception of any thread.
  void process_chunk(const ChunkInfo& chunk, Bytes bytes);

 private:
  struct Records {
    ChunkInfo chunk;
    Bytes bytes;
  };

  /// Consecutive stages, and their input.
  template <class Input>
  struct Segment {
    Segment(const PipelineSpec& spec, size_t begin_index, size_t end_index, const StreamInfo& info)
        : pipeline(spec, begin_index, end_index), stream(pipeline.open_stream(info)) {}

    LocalPipeline pipeline;
    LocalPipeline::Stream stream;
    BlockingQueue<Input> inputs{kQueueLength};
  };

  /// The rounds by which one lane can be ahead of another, which evens out their bursts.
  static constexpr size_t kQueueLength = 16;

  void start_thread(std::function<void()> function);
  void close_queues();
  void split_rounds();
  void run_lane(size_t lane_index);
  void merge_rounds();
  void run_merged_stage(size_t index);

  LocalPipeline::ResultHandler handle_result_;
  BlockingQueue<std::shared_ptr<Round>> rounds_{2};
  std::deque<Segment<std::shared_ptr<const Round>>> lanes_;
  /// Each element has the round's ChunkInfo.
  std::deque<BlockingQueue<Records>> lane_outputs_;
  std::deque<Segment<Records>> merged_stages_;
  std::mutex failure_mutex_;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace eagerpipe
