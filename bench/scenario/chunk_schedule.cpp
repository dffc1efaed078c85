#include "bench/scenario/chunk_schedule.h"

#include <algorithm>
#include <cmath>

#include "bench/scenario/random.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe::bench {
namespace {

/// The time from the opening of `stream` until the first tick of a timer with the given period.
double draw_first_delay_s(const StreamClass& stream_class, const StreamPlan& stream, double period_s, Random& random) {
  if (!std::isfinite(period_s)) {
    return kInfinity;
  }
  return stream_class.is_phase_aligned ? period_s - std::fmod(stream.interval_s.begin, period_s)
                                       : random.draw_uniform({0, period_s});
}

/// Bytes accrue at a rate that is constant between bursts and promotions.
class GeneratedSchedule : public ChunkSchedule {
 public:
  GeneratedSchedule(const Scenario& scenario, const StreamPlan& stream)
      : class_(scenario.classes[stream.class_index]),
        stream_(stream),
        min_chunk_bytes_(scenario.stage_mode == StageMode::kReal ? TrafficGenerator::kMinChunkBytes : 1),
        random_(stream.seed, "schedule"),
        time_s_(stream.interval_s.begin) {
    // The stream starts as if it had been running for the rest of its first period.
    const double period_s = std::min(class_.flush_interval_s, class_.max_chunk_bytes / stream.bytes_per_s);
    if (std::isfinite(period_s)) {
      const double head_start_s = period_s - draw_first_delay_s(class_, stream, period_s, random_);
      pending_bytes_ = stream.bytes_per_s * head_start_s;
      flush_time_s_ = time_s_ - head_start_s + class_.flush_interval_s;
    }
  }

  std::optional<ScheduledChunk> take_chunk() override {
    while (time_s_ < stream_.interval_s.end) {
      const auto [promotion_bytes_per_s, promotion_change_s] = get_promotion();
      const double bytes_per_s = stream_.bytes_per_s * burst_factor_ + promotion_bytes_per_s;
      const double full_time_s =
          bytes_per_s > 0 ? time_s_ + std::max(0.0, class_.max_chunk_bytes - pending_bytes_) / bytes_per_s : kInfinity;
      const double next_s =
          std::min({full_time_s, flush_time_s_, burst_change_s_, promotion_change_s, stream_.interval_s.end});
      pending_bytes_ += bytes_per_s * (next_s - time_s_);
      is_promoted_ |= promotion_bytes_per_s > 0;
      time_s_ = next_s;
      if (time_s_ == stream_.interval_s.end) {
        break;
      }
      if (time_s_ == burst_change_s_) {
        start_burst_state(burst_factor_ == 0);
      }
      if (time_s_ == full_time_s || time_s_ == flush_time_s_) {
        if (auto chunk = flush()) {
          return chunk;
        }
      }
    }
    // The head start of the replacement stands for the pending bytes, so the class keeps its rate.
    if (stream_.is_closed_at_end && !std::exchange(is_closed_, true)) {
      return ScheduledChunk{time_s_, min_chunk_bytes_, true, is_promoted_};
    }
    return std::nullopt;
  }

 private:
  /// Returns the added rate, and when it next changes.
  std::pair<double, double> get_promotion() {
    for (; promotion_index_ < stream_.promotions.size(); ++promotion_index_) {
      const PromotionPeriod& promotion = stream_.promotions[promotion_index_];
      if (time_s_ < promotion.interval_s.begin) {
        return {0, promotion.interval_s.begin};
      }
      if (time_s_ < promotion.interval_s.end) {
        return {promotion.bytes_per_s, promotion.interval_s.end};
      }
    }
    return {0, kInfinity};
  }

  double get_on_fraction() const {
    return class_.burstiness->mean_on_s / (class_.burstiness->mean_on_s + class_.burstiness->mean_off_s);
  }

  void start_burst_state(bool is_on) {
    burst_factor_ = is_on ? 1 / get_on_fraction() : 0;
    burst_change_s_ =
        time_s_ + random_.draw_exponential(is_on ? class_.burstiness->mean_on_s : class_.burstiness->mean_off_s);
  }

  std::optional<ScheduledChunk> flush() {
    flush_time_s_ = time_s_ + class_.flush_interval_s;
    // Bursts start after the first chunk, which has its usual size.
    if (class_.burstiness && burst_change_s_ == kInfinity) {
      start_burst_state(random_.draw_uniform({0, 1}) < get_on_fraction());
    }
    const auto byte_count = static_cast<uint32_t>(std::clamp<double>(pending_bytes_ + 0.5, 0, class_.max_chunk_bytes));
    if (byte_count < min_chunk_bytes_) {
      return std::nullopt;
    }
    pending_bytes_ -= byte_count;
    return ScheduledChunk{time_s_, byte_count, false, std::exchange(is_promoted_, false)};
  }

  const StreamClass& class_;
  const StreamPlan& stream_;
  uint32_t min_chunk_bytes_;
  Random random_;
  double time_s_;
  double pending_bytes_ = 0;
  double flush_time_s_ = kInfinity;
  double burst_factor_ = 1;
  double burst_change_s_ = kInfinity;
  size_t promotion_index_ = 0;
  bool is_promoted_ = false;
  bool is_closed_ = false;
};

/// A record arrives at its timestamp. Those that would arrive after the stream's interval arrive at its end.
class CaptureSchedule : public ChunkSchedule {
 public:
  CaptureSchedule(const Scenario& scenario, const StreamPlan& stream)
      : class_(scenario.classes[stream.class_index]),
        stream_(stream),
        records_(stream.capture->records),
        speed_(scenario.load_scale) {
    Random random(stream.seed, "schedule");
    flush_time_s_ = stream.interval_s.begin + draw_first_delay_s(class_, stream, class_.flush_interval_s, random);
  }

  std::optional<ScheduledChunk> take_chunk() override {
    if (next_index_ == records_.size()) {
      return std::nullopt;
    }
    const double first_arrival_s = get_arrival_time_s(next_index_);
    if (flush_time_s_ < first_arrival_s) {
      flush_time_s_ += std::ceil((first_arrival_s - flush_time_s_) / class_.flush_interval_s) * class_.flush_interval_s;
    }
    const uint64_t begin_offset = next_index_ == 0 ? 0 : records_[next_index_ - 1].end_offset;
    do {
      ++next_index_;
    } while (next_index_ < records_.size() && get_arrival_time_s(next_index_) <= flush_time_s_ &&
             records_[next_index_].end_offset - begin_offset <= class_.max_chunk_bytes);

    // A full chunk is due when the record that does not fit arrives.
    const bool is_last = next_index_ == records_.size();
    const double due_s = std::min(flush_time_s_, get_arrival_time_s(is_last ? next_index_ - 1 : next_index_));
    flush_time_s_ = due_s + class_.flush_interval_s;
    return ScheduledChunk{due_s, static_cast<uint32_t>(records_[next_index_ - 1].end_offset - begin_offset), is_last};
  }

 private:
  double get_arrival_time_s(size_t index) const {
    return std::min(stream_.interval_s.begin + records_[index].time_s / speed_, stream_.interval_s.end);
  }

  const StreamClass& class_;
  const StreamPlan& stream_;
  const std::vector<CaptureFile::Record>& records_;
  double speed_;
  double flush_time_s_;
  size_t next_index_ = 0;
};

}  // namespace

std::unique_ptr<ChunkSchedule> create_chunk_schedule(const Scenario& scenario, const StreamPlan& stream) {
  if (stream.capture != nullptr) {
    return std::make_unique<CaptureSchedule>(scenario, stream);
  }
  return std::make_unique<GeneratedSchedule>(scenario, stream);
}

}  // namespace eagerpipe::bench
