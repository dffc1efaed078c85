#include "transport/path.h"

#include <algorithm>

namespace eagerpipe::transport {
namespace {

/// The queue that a path should hold beyond its round trip.
constexpr double kTargetQueueSeconds = 4e-3;
/// The window also covers this multiple of the jitter. On a machine that is short of CPU time every frame is late, so a
/// window that took this delay for its own queue would shrink to the minimum.
constexpr double kJitterFactor = 3;
constexpr double kJitterGain = 1.0 / 8;
/// That part is at most this time at the shard's fastest rate. A shard whose ports have never reached the second value
/// gets none, because there the frames of other links take so long that they look like jitter too.
constexpr double kMaxJitterQueueSeconds = 16e-3;
constexpr double kMinJitterFrameRate = 40e6;
/// Bounds the bytes that wait for a delayed acknowledgment, so that their buffers are soon reused.
constexpr size_t kMaxUnrequestedBytes = 1U << 20;
/// The queue of a slow path, and the most by which one acknowledgment widens its window.
constexpr Duration kMaxQueueDuration = 500ms;
constexpr int kMaxWindowGrowth = 8;
constexpr size_t kMinFrameBytes = 2 * kMaxChannelMessageBytes;
/// Any item fits into it.
constexpr size_t kMessageFrameBytes = sizeof(RecordHeader) + kMaxChannelMessageBytes;
constexpr Duration kMinSampleDuration = 50us;
/// One pause of either process must not outweigh many samples.
constexpr Duration kMaxSampleDuration = 50ms;
constexpr double kSampleRetention = 0.8;
/// The share of the peak rate that each tick keeps, and the most by which that rate widens a window.
constexpr double kPeakRetention = 0.9;
constexpr double kMaxPeakFactor = 5;
/// A path without samples for this long is assumed to be twice as fast, so it is soon probed with a frame.
constexpr Duration kProbeInterval = 400ms;
constexpr double kMaxProbeRate = 1.25e9;

}  // namespace

PathEstimator::Transmission PathEstimator::record_sent(TimePoint now, size_t bytes, Duration base_round_trip,
                                                       bool is_urgent) {
  const size_t window_bytes = get_window_bytes();
  if (unrequested_bytes_ == flight_bytes_ && now >= drain_time_ + base_round_trip &&
      flight_bytes_ < std::min(4 * window_bytes, kMaxUnrequestedBytes)) {
    drained_bytes_ = flight_bytes_;
  }
  flight_bytes_ += bytes;
  unrequested_bytes_ += bytes;
  drain_time_ = std::max(drain_time_, now) + from_seconds(static_cast<double>(bytes) / get_rate());
  const size_t uncovered_bytes = std::min(unrequested_bytes_, get_queued_bytes());
  const double queue_fraction = kTargetQueueSeconds / (kTargetQueueSeconds + to_seconds(base_round_trip));
  const auto interval_bytes = static_cast<size_t>(static_cast<double>(window_bytes) * queue_fraction / 2);
  if (!is_urgent && uncovered_bytes < std::min(interval_bytes, kMaxUnrequestedBytes)) {
    return {.queued_bytes = get_queued_bytes()};
  }
  unrequested_bytes_ = 0;
  return {.queued_bytes = get_queued_bytes(), .requested_bytes = uncovered_bytes};
}

void PathEstimator::record_removed(size_t bytes) {
  flight_bytes_ -= bytes;
  drained_bytes_ -= std::min(drained_bytes_, bytes);
  unrequested_bytes_ = std::min(unrequested_bytes_, flight_bytes_);
}

void PathEstimator::update_max_window(size_t queued_bytes, Duration delay) {
  const double factor =
      to_seconds(kMaxQueueDuration) / to_seconds(std::max(delay, kMaxQueueDuration / kMaxWindowGrowth));
  const auto bytes = static_cast<size_t>(static_cast<double>(queued_bytes) * factor);
  max_window_bytes_ =
      std::clamp(bytes, delay > kMaxQueueDuration ? min_window_bytes_ : max_window_bytes_, kMaxWindowBytes);
}

void PathEstimator::record_delivery(TimePoint now, size_t queued_bytes, Duration delay) {
  update_max_window(queued_bytes, delay);
  // With less in flight, a round trip says more about scheduling than about the rate.
  if (queued_bytes >= min_frame_bytes_ / 4 * 3) {
    const double seconds = to_seconds(std::clamp(delay, kMinSampleDuration, kMaxSampleDuration));
    const double expected_seconds =
        std::min(static_cast<double>(queued_bytes) / get_rate(), to_seconds(kMaxSampleDuration));
    // A longer delay is a queue or an outage, after which a larger window would only be sent again.
    if (delay <= kMaxSampleDuration) {
      jitter_seconds_ += kJitterGain * (std::abs(seconds - expected_seconds) - jitter_seconds_);
    }
    sampled_bytes_ = sampled_bytes_ * kSampleRetention + static_cast<double>(queued_bytes);
    sampled_seconds_ = sampled_seconds_ * kSampleRetention + seconds;
    peak_rate_ =
        std::min(std::max(peak_rate_, static_cast<double>(queued_bytes) / seconds), kMaxPeakFactor * get_rate());
    sample_time_ = now;
    is_rate_overstated_ = delay > kMaxSampleDuration;
  }
  // A longer delay than a sample may have is a queue at a port that other links share. It outlasts this path's bytes.
  const Duration shared_queue_delay = std::max<Duration>(delay - kMaxSampleDuration, 0s);
  drain_time_ = now + shared_queue_delay + from_seconds(static_cast<double>(get_queued_bytes()) / get_rate());
}

void PathEstimator::record_burst(size_t bytes) {
  burst_bytes_ = std::max(burst_bytes_, bytes);
}

void PathEstimator::limit_rate(TimePoint now, const PathEstimator& other) {
  sampled_bytes_ = std::min(sampled_bytes_, other.get_rate() * sampled_seconds_);
  min_frame_bytes_ = std::min(min_frame_bytes_, other.min_frame_bytes_);
  sample_time_ = now;
}

void PathEstimator::tick(TimePoint now, double best_rate, double window_factor, double min_window_factor) {
  window_factor_ = window_factor;
  min_window_factor_ = min_window_factor;
  min_frame_bytes_ =
      std::clamp(static_cast<size_t>(4 * kSmallFrameBytes * get_rate() / best_rate), kMinFrameBytes, kSmallFrameBytes);
  burst_bytes_ -= burst_bytes_ / 4;
  peak_rate_ *= kPeakRetention;
  if (now - sample_time_ >= kProbeInterval && get_rate() < kMaxProbeRate && sample_time_ != TimePoint{}) {
    sampled_seconds_ /= 2;
    sample_time_ = now;
  }
}

/// A peer that is scheduled late answers several requests at once, and a port that is the bottleneck does not. So the
/// burst term widens the window only where that helps.
size_t PathEstimator::get_window_bytes() const {
  // The paths to a very slow port share it, and the receiver holds the other paths' frames back for all of their
  // queues.
  const size_t min_bytes =
      min_frame_bytes_ * (min_frame_bytes_ == kMinFrameBytes ? 1 : static_cast<size_t>(3 * min_window_factor_));
  const double rate = std::max(get_rate() * window_factor_, peak_rate_);
  const double max_jitter_bytes =
      fastest_frame_rate_ < kMinJitterFrameRate ? 0 : fastest_frame_rate_ * kMaxJitterQueueSeconds;
  const double jitter_bytes = std::min(kJitterFactor * get_rate() * jitter_seconds_, max_jitter_bytes);
  const double queue_bytes = is_rate_overstated_ ? 0 : rate * kTargetQueueSeconds + jitter_bytes;
  return std::min(std::max(static_cast<size_t>(queue_bytes) + 2 * burst_bytes_, min_bytes), max_window_bytes_);
}

size_t PathEstimator::get_frame_bytes() const {
  return std::min(std::clamp(get_window_bytes() / 4, min_frame_bytes_, kMaxDataFrameBytes),
                  std::max(max_window_bytes_ / 2, kMessageFrameBytes));
}

double PathEstimator::predict_finish_seconds(TimePoint now, size_t bytes) const {
  const double queue_seconds = is_window_full() ? static_cast<double>(get_queued_bytes()) / get_rate()
                                                : to_seconds(std::max(drain_time_, now) - now);
  return queue_seconds + static_cast<double>(bytes) / get_rate();
}

}  // namespace eagerpipe::transport
