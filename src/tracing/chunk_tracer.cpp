#include "tracing/chunk_tracer.h"

#include <algorithm>
#include <bit>

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

void ChunkTracer::update_sampling_interval() {
  // A burst may end a window at once, and says little about the rate.
  const Duration elapsed = std::max<Duration>(loop_.get_time() - std::exchange(window_start_, loop_.get_time()), 250ms);
  const double byte_rate = std::exchange(window_bytes_, 0) / to_seconds(elapsed);
  interval_bytes_ = static_cast<double>(std::bit_ceil(static_cast<uint64_t>(byte_rate / kMaxSamplesPerSecond)));
  window_sample_count_ = 0;
}

float ChunkTracer::get_weight(const ChunkInfo& chunk) const {
  return static_cast<float>(std::max(1.0, interval_bytes_ / get_sampling_bytes(chunk)));
}

void ChunkTracer::begin_trace(uint64_t key, const ChunkInfo& chunk, WaitQueue queue, TimePoint time) {
  const auto [trace, is_new] = traces_.try_emplace(key, Trace{time, queue, get_weight(chunk)});
  if (is_new) {
    append_event(key, time, trace->second.weight, queue);
  } else if (queue == WaitQueue::kRoute) {
    advance_trace(key, trace->second, queue, time);
  }
  // Otherwise the chunk has arrived again, as after a busy reply, and its wait continues from the first time.
}

void ChunkTracer::advance_trace(uint64_t key, Trace& trace, WaitQueue queue, TimePoint time) {
  // Of several consumers, only the first counts. Every replay is recorded, because any may produce the result.
  if (queue == trace.queue && queue != WaitQueue::kRoute) {
    return;
  }
  // A last byte may arrive while its header still waits.
  time = std::max(time, trace.time);
  count_wait(queue, time - trace.time, trace.weight);
  if (trace.queue != WaitQueue::kLogBuffer) {
    trace = {time, queue, trace.weight};
  }
  append_event(key, time, trace.weight, queue);
}

void ChunkTracer::trace_stage(uint64_t key, const ChunkInfo& chunk, TimePoint arrival_time) {
  const float weight = get_weight(chunk);
  count_wait(WaitQueue::kRunQueue, loop_.get_time() - arrival_time, weight);
  append_event(key, arrival_time, weight, WaitQueue::kLink);
  append_event(key, loop_.get_time(), weight, WaitQueue::kRunQueue);
}

void ChunkTracer::count_wait(WaitQueue queue, Duration wait, float weight) {
  Histogram& histogram = histograms_.at(static_cast<size_t>(queue));
  const double wait_s = to_seconds(wait);
  histogram.bucket_counts.at(std::ranges::lower_bound(kBucketBoundsS, wait_s) - kBucketBoundsS.begin()) += weight;
  histogram.sum_s += wait_s * weight;
}

void ChunkTracer::append_event(uint64_t key, TimePoint time, float weight, WaitQueue queue) {
  const TraceEvent event{key, time.time_since_epoch().count(), weight, queue};
  if (events_.size() < kMaxEventCount) {
    events_.push_back(event);
  } else {
    traces_.erase(std::exchange(events_[event_count_ % kMaxEventCount], event).key);
  }
  ++event_count_;
}

nlohmann::json ChunkTracer::list_events(const nlohmann::json& arguments, uint64_t incarnation,
                                        size_t shard_index) const {
  uint64_t index = event_count_ - events_.size();
  // The indexes of an earlier process say nothing about this one's (I15).
  if (arguments.value("incarnation", uint64_t{0}) == incarnation) {
    index = std::max(index, arguments.at("first_indexes").at(shard_index).get<uint64_t>());
  }
  std::vector<TraceEvent> events;
  for (; index < event_count_; ++index) {
    events.push_back(events_[index % kMaxEventCount]);
  }
  return {{"incarnation", incarnation},
          {"next_index", event_count_},
          {"base64", absl::Base64Escape(std::string(to_text(encode(events))))}};
}

nlohmann::json ChunkTracer::describe_histograms() const {
  nlohmann::json histograms = nlohmann::json::object();
  for (size_t queue = 0; queue < histograms_.size(); ++queue) {
    if (const Histogram& histogram = histograms_.at(queue); std::ranges::max(histogram.bucket_counts) > 0) {
      histograms[kWaitQueueNames.at(queue)] = {{"bucket_counts", histogram.bucket_counts}, {"sum_s", histogram.sum_s}};
    }
  }
  return histograms;
}

}  // namespace eagerpipe
