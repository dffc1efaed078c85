#include "bench/load/expected_results.h"

#include <thread>

#include "bench/load/payload_source.h"
#include "bench/load/run_in_parallel.h"
#include "pipeline/local_pipeline.h"

namespace eagerpipe::bench {
namespace {

/// One thread's pipeline and buffers.
class StreamReplayer {
 public:
  explicit StreamReplayer(const Workload& workload)
      : workload_(workload), pipeline_(workload.get_scenario().cluster.pipeline) {}

  void replay_stream(StreamRecord& record) {
    const StreamPlan& plan = workload_.get_streams()[record.index];
    const auto payload = create_payload_source(workload_.get_scenario(), plan);
    LocalPipeline::Stream stream = pipeline_.open_stream({workload_.get_class(plan).tenant, plan.name});
    TrafficCounters warmup_counters;
    ChunkInfo info;
    for (ChunkRecord& chunk : record.chunks) {
      if (!chunk.may_have_result()) {
        break;
      }
      info.byte_count = chunk.byte_count;
      info.is_last = chunk.is_last;
      input_.resize(std::max<size_t>(input_.size(), chunk.byte_count));
      const MutableByteView bytes(input_.data(), chunk.byte_count);
      payload->start_chunk(info, chunk.due_s);
      payload->read(bytes);
      result_.clear();
      pipeline_.process_chunk(stream, info, bytes, [this](ByteView part) { append_bytes(result_, part); });
      chunk.expected_hash = hash_result(result_, chunk.is_last);
      if (chunk.due_s < workload_.get_scenario().warmup_s) {
        warmup_counters = payload->get_counters();
      }
      info.offset += chunk.byte_count;
      payload->release_chunks(++info.sequence);
    }
    traffic_ += payload->get_counters();
    warmup_traffic_ += warmup_counters;
  }

  void add_traffic(History& history) const {
    history.traffic += traffic_;
    history.warmup_traffic += warmup_traffic_;
  }

 private:
  const Workload& workload_;
  LocalPipeline pipeline_;
  Bytes input_;
  Bytes result_;
  TrafficCounters traffic_;
  TrafficCounters warmup_traffic_;
};

}  // namespace

void compute_expected_results(const Workload& workload, History& history) {
  // A stream is sequential, so the largest start first.
  std::vector<std::pair<uint64_t, StreamRecord*>> streams;
  for (StreamRecord& stream : history.streams) {
    streams.emplace_back(0, &stream);
    for (const ChunkRecord& chunk : stream.chunks) {
      streams.back().first += chunk.byte_count;
    }
  }
  std::ranges::sort(streams, std::greater());

  std::vector<std::optional<StreamReplayer>> replayers(std::max(1U, std::thread::hardware_concurrency()));
  run_in_parallel(streams.size(), replayers.size(), [&](size_t index, size_t thread_index) {
    std::optional<StreamReplayer>& replayer = replayers[thread_index];
    (replayer ? *replayer : replayer.emplace(workload)).replay_stream(*streams[index].second);
  });
  for (const auto& replayer : replayers) {
    if (replayer) {
      replayer->add_traffic(history);
    }
  }
}

}  // namespace eagerpipe::bench
