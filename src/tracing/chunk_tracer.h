#pragma once

#include <absl/container/flat_hash_map.h>

#include "eagerpipe/stream.h"
#include "runtime/event_loop.h"
#include "tracing/trace_event.h"

namespace eagerpipe {

/// Records when sampled chunks leave the queues of one shard, and keeps a histogram of the waits in each.
///
/// A chunk is sampled if its key is below a threshold, so all shards choose the same chunks without a message; a
/// busier shard chooses a subset. The threshold grows with the chunk's size, so that a few heavy streams are
/// represented among many light ones. No control decision reads a trace.
class ChunkTracer {
 public:
  /// The upper bounds of the histograms' buckets. One more bucket has the longer waits.
  static constexpr std::array kBucketBoundsS{0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05,
                                             0.1,    0.25,  0.5,    1.0,   2.5,  5.0,   10.0};
  static constexpr size_t kMaxSamplesPerSecond = 256;
  /// A reader that polls every few seconds misses no event.
  static constexpr size_t kMaxEventCount = 16'384;

  explicit ChunkTracer(const EventLoop& loop) : loop_(loop), window_start_(loop.get_time()) {}

  /// Samples `chunk`, which left `queue` at `time`.
  void sample_chunk(uint64_t stream_id, const ChunkInfo& chunk, WaitQueue queue, TimePoint time) {
    if (const uint64_t key = make_trace_key(stream_id, chunk.sequence); is_sampled(key, chunk)) {
      begin_trace(key, chunk, queue, time);
    }
  }
  /// Samples a chunk that a stage has just finished, and whose last byte came at `arrival_time`.
  void sample_stage(uint64_t stream_id, const ChunkInfo& chunk, TimePoint arrival_time) {
    if (const uint64_t key = make_trace_key(stream_id, chunk.sequence); is_sampled(key, chunk)) {
      trace_stage(key, chunk, arrival_time);
    }
  }
  /// The chunk left `queue` at `time`, or now. Does nothing unless sample_chunk has chosen it.
  void end_wait(uint64_t stream_id, uint64_t sequence, WaitQueue queue, std::optional<TimePoint> time = {}) {
    if (const auto trace = traces_.find(make_trace_key(stream_id, sequence)); trace != traces_.end()) {
      advance_trace(trace->first, trace->second, queue, time.value_or(loop_.get_time()));
    }
  }
  /// The log calls this with kLogWrite while its own disk causes commits, and with kBackup afterwards.
  void set_commit_queue(WaitQueue queue) { commit_queue_ = queue; }
  void end_commit_wait(uint64_t stream_id, uint64_t sequence) { end_wait(stream_id, sequence, commit_queue_); }

  /// Answers the request of a TraceCursor, for the given shard of the given process.
  nlohmann::json list_events(const nlohmann::json& arguments, uint64_t incarnation, size_t shard_index) const;
  /// By queue name: `bucket_counts` and `sum_s`, as estimates for all chunks.
  nlohmann::json describe_histograms() const;

 private:
  struct Trace {
    /// The start of the chunk's present wait, and the queue that it left then.
    TimePoint time;
    WaitQueue queue;
    float weight;
  };

  struct Histogram {
    std::array<double, kBucketBoundsS.size() + 1> bucket_counts{};
    double sum_s = 0;
  };

  static double get_sampling_bytes(const ChunkInfo& chunk) {
    constexpr double kEmptyChunkBytes = 16'384;
    return kEmptyChunkBytes + chunk.byte_count;
  }

  bool is_sampled(uint64_t key, const ChunkInfo& chunk) {
    window_bytes_ += get_sampling_bytes(chunk);
    if (loop_.get_time() - window_start_ >= 1s || window_sample_count_ > 2 * kMaxSamplesPerSecond) {
      update_sampling_interval();
    }
    const bool is_chosen = static_cast<double>(key >> 11) * 0x1p-53 * interval_bytes_ < get_sampling_bytes(chunk);
    window_sample_count_ += is_chosen ? 1 : 0;
    return is_chosen;
  }

  void update_sampling_interval();
  float get_weight(const ChunkInfo& chunk) const;
  void begin_trace(uint64_t key, const ChunkInfo& chunk, WaitQueue queue, TimePoint time);
  void advance_trace(uint64_t key, Trace& trace, WaitQueue queue, TimePoint time);
  void trace_stage(uint64_t key, const ChunkInfo& chunk, TimePoint arrival_time);
  void count_wait(WaitQueue queue, Duration wait, float weight);
  /// Invalidates references to traces.
  void append_event(uint64_t key, TimePoint time, float weight, WaitQueue queue);

  const EventLoop& loop_;
  /// About one chunk is sampled in this many bytes. It is a power of two, so shards of similar load agree on it.
  double interval_bytes_ = 1;
  TimePoint window_start_;
  double window_bytes_ = 0;
  size_t window_sample_count_ = 0;
  WaitQueue commit_queue_ = WaitQueue::kBackup;
  /// A trace is erased when one of its events is overwritten, which bounds this table.
  absl::flat_hash_map<uint64_t, Trace> traces_;
  /// The event with index n is at n modulo kMaxEventCount.
  std::vector<TraceEvent> events_;
  uint64_t event_count_ = 0;
  std::array<Histogram, kWaitQueueNames.size()> histograms_;
};

}  // namespace eagerpipe
