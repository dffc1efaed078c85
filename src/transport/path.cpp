#include "transport/path.h"

#include <algorithm>

namespace eagerpipe::transport {
namespace {

/// The queue that a path should hold beyond its round trip and its acknowledgment bursts.
constexpr double kTargetQueueSeconds = 2e-3;
/// The least window is two frames. A frame is at least kSmallFrameBytes, unless the path takes longer than
/// kSmallFrameSeconds for that: the receiver holds back all later frames meanwhile.
constexpr size_t kSmallFrameBytes = 32U << 10;
constexpr double kSmallFrameSeconds = 4e-3;
constexpr size_t kMaxWindowBytes = 64U << 20;
constexpr size_t kMinFrameBytes = 2 * kMaxChannelMessageBytes;
constexpr Duration kMinSampleDuration = 50us;
/// One pause of either process must not outweigh many samples.
constexpr Duration kMaxSampleDuration = 50ms;
constexpr double kSampleRetention = 0.8;
/// A path without samples for this long is assumed to be twice as fast, so it is soon probed with a frame.
constexpr Duration kProbeInterval = 400ms;
constexpr double kMaxProbeRate = 1.25e9;

}  // namespace

size_t PathEstimator::record_sent(TimePoint now, size_t bytes, Duration base_round_trip) {
  // Frames whose acknowledgment is delayed are no longer in the way.
  const double undrained_bytes = to_seconds(drain_time_ + base_round_trip - now) * get_rate();
  const size_t ahead_bytes = flight_bytes_ > get_window_bytes() / 2
                                 ? flight_bytes_
                                 : std::min(flight_bytes_, static_cast<size_t>(std::max(0.0, undrained_bytes)));
  flight_bytes_ += bytes;
  drain_time_ = std::max(drain_time_, now) + from_seconds(static_cast<double>(bytes) / get_rate());
  return ahead_bytes + bytes;
}

void PathEstimator::record_delivery(TimePoint now, size_t flight_bytes, Duration delay) {
  // With less in flight, a round trip says more about scheduling than about the rate.
  if (flight_bytes >= get_min_frame_bytes() / 4 * 3) {
    sampled_bytes_ = sampled_bytes_ * kSampleRetention + static_cast<double>(flight_bytes);
    sampled_seconds_ =
        sampled_seconds_ * kSampleRetention + to_seconds(std::clamp(delay, kMinSampleDuration, kMaxSampleDuration));
    sample_time_ = now;
  }
  drain_time_ = now + from_seconds(static_cast<double>(flight_bytes_) / get_rate());
}

void PathEstimator::record_burst(size_t bytes) {
  burst_bytes_ = std::max(burst_bytes_, bytes);
}

void PathEstimator::limit_rate(TimePoint now, double rate) {
  sampled_bytes_ = std::min(sampled_bytes_, rate * sampled_seconds_);
  sample_time_ = now;
}

void PathEstimator::tick(TimePoint now) {
  burst_bytes_ -= burst_bytes_ / 4;
  if (now - sample_time_ >= kProbeInterval && get_rate() < kMaxProbeRate && sample_time_ != TimePoint{}) {
    sampled_seconds_ /= 2;
    sample_time_ = now;
  }
}

/// A peer that is scheduled late acknowledges much at once, and a port that is the bottleneck does not. So the burst
/// term widens the window only where that helps.
size_t PathEstimator::get_window_bytes() const {
  return std::clamp(static_cast<size_t>(get_rate() * kTargetQueueSeconds) + 2 * burst_bytes_, 2 * get_min_frame_bytes(),
                    kMaxWindowBytes);
}

size_t PathEstimator::get_frame_bytes() const {
  return std::clamp(get_window_bytes() / 4, get_min_frame_bytes(), kMaxDataFrameBytes);
}

size_t PathEstimator::get_min_frame_bytes() const {
  return std::clamp(static_cast<size_t>(get_rate() * kSmallFrameSeconds), kMinFrameBytes, kSmallFrameBytes);
}

double PathEstimator::predict_finish_seconds(TimePoint now, size_t bytes) const {
  const double queue_seconds =
      is_window_full() ? static_cast<double>(flight_bytes_) / get_rate() : to_seconds(std::max(drain_time_, now) - now);
  return queue_seconds + static_cast<double>(bytes) / get_rate();
}

}  // namespace eagerpipe::transport
