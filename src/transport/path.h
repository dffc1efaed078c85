#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "transport/connection.h"

namespace eagerpipe::transport {

/// Estimates, from acknowledgments alone (I4), how fast a path drains and how much it should have in flight.
/// See journal/multi-port-hashing.md.
class PathEstimator {
 public:
  struct Transmission {
    /// With this frame.
    size_t queued_bytes = 0;
    /// If the frame should request an acknowledgment at once, the bytes since the previous such request; otherwise 0.
    size_t requested_bytes = 0;
  };

  /// An acknowledgment is requested twice per target queue, or if `is_urgent`.
  Transmission record_sent(TimePoint now, size_t bytes, Duration base_round_trip, bool is_urgent);
  /// The bytes have left the path: they were acknowledged or moved to another path.
  void record_removed(size_t bytes);
  /// A frame that made `queued_bytes` was acknowledged `delay` later than the base round trip.
  void record_delivery(TimePoint now, size_t queued_bytes, Duration delay);
  /// Some path of this shard has delivered a frame at `byte_rate`, over its whole round trip.
  void set_fastest_frame_rate(double byte_rate) { fastest_frame_rate_ = byte_rate; }
  /// One acknowledgment answered a request, and further requests for `bytes`.
  void record_burst(size_t bytes);
  /// Lowers the estimate to that of `other`.
  void limit_rate(TimePoint now, const PathEstimator& other);
  /// For a path that may be very slow: its window starts small, and grows with each timely acknowledgment.
  /// Where many connections share a congested link, each lost one costs its window again, so it can be one small frame.
  void start_slowly(bool is_congested) {
    max_window_bytes_ = min_window_bytes_ = is_congested ? kMaxChannelMessageBytes : kSlowPathWindowBytes;
  }
  /// `best_rate` is that of the link's fastest path. `window_factor` lengthens the target queue, and
  /// `min_window_factor` widens the smallest window.
  void tick(TimePoint now, double best_rate, double window_factor = 1, double min_window_factor = 1);

  /// The unacknowledged bytes.
  size_t get_flight_bytes() const { return flight_bytes_; }
  /// Those of them that are not expected to have drained.
  size_t get_queued_bytes() const { return flight_bytes_ - drained_bytes_; }
  /// Bytes per second.
  double get_rate() const { return sampled_bytes_ / sampled_seconds_; }
  bool is_window_full() const { return get_queued_bytes() >= get_window_bytes(); }
  size_t get_frame_bytes() const;
  /// Seconds until `bytes` that are sent now would have drained.
  double predict_finish_seconds(TimePoint now, size_t bytes) const;

 private:
  static constexpr size_t kSmallFrameBytes = 32U << 10;
  static constexpr size_t kSlowPathWindowBytes = 16U << 10;
  static constexpr size_t kMaxWindowBytes = 64U << 20;

  size_t get_window_bytes() const;
  void update_max_window(size_t queued_bytes, Duration delay);

  size_t flight_bytes_ = 0;
  /// The oldest bytes in flight, which only wait for a delayed acknowledgment.
  size_t drained_bytes_ = 0;
  /// The newest bytes in flight, for which no acknowledgment was requested.
  size_t unrequested_bytes_ = 0;
  /// It is smaller on a path that is far slower than another, because the receiver holds later frames back for it.
  size_t min_frame_bytes_ = kSmallFrameBytes;
  /// Bounds the time that a control frame waits behind data on a path that is slower than the samples can show.
  size_t max_window_bytes_ = kMaxWindowBytes;
  size_t min_window_bytes_ = kSlowPathWindowBytes;
  /// Decaying sums of the samples. They start as one sample of 1 Gb/s.
  double sampled_bytes_ = 125e3;
  double sampled_seconds_ = 1e-3;
  /// A decaying maximum of the samples. Jitter lowers their mean, and only a standing queue lowers this too.
  double peak_rate_ = 0;
  /// The mean difference between a sample and the delay that its queue and the rate predict.
  double jitter_seconds_ = 0;
  double fastest_frame_rate_ = 0;
  /// The last sample was longer than a sample may be, so the rate is overstated, and probing raises it further.
  bool is_rate_overstated_ = false;
  double window_factor_ = 1;
  double min_window_factor_ = 1;
  /// A decaying maximum.
  size_t burst_bytes_ = 0;
  /// When the bytes in flight are expected to have drained.
  TimePoint drain_time_;
  TimePoint sample_time_;
};

/// One pair of a local and a remote port, and its current connection.
struct Path {
  /// A draining path gets no new frames, and closes once its frames are acknowledged.
  enum class State : uint8_t { kClosed, kConnecting, kHealthy, kStalled, kDraining };

  bool is_established() const { return state >= State::kHealthy; }
  bool is_healthy() const { return state == State::kHealthy; }
  bool has_stalled_frames() const { return state == State::kStalled && estimator.get_flight_bytes() > 0; }
  bool can_take_data() const { return is_healthy() && !connection->is_blocked() && !estimator.is_window_full(); }
  bool is_awaiting_answer() const {
    return state == State::kConnecting || estimator.get_flight_bytes() > 0 || ping_time.has_value();
  }
  Duration get_overdue_duration() const { return std::min(wait_duration, data_idle_duration); }

  State state = State::kClosed;
  uint8_t local_port = 0;
  uint8_t remote_port = 0;
  std::unique_ptr<Connection> connection;
  uint32_t connection_number = 0;
  PathEstimator estimator;

  /// The flags of the status frame that is due on this path.
  uint8_t due_flags = 0;
  /// When the unanswered ping was sent.
  std::optional<TimePoint> ping_time;
  /// No data frame of the link was in flight then.
  bool is_ping_after_drain = false;
  /// Since the last tick, an answer arrived or the first became due.
  bool has_progress = false;
  /// How long an answer has been due without progress.
  Duration wait_duration{};
  /// Since the last tick, a part of a frame has arrived, and a whole control or data frame.
  bool has_partial_input = false;
  bool has_complete_input = false;
  /// Since any part of a data frame last arrived. The peer's answers may wait behind its data.
  Duration data_idle_duration = 1h;
  /// When the latest input arrived, if that was incomplete.
  std::optional<TimePoint> partial_input_time;
  /// Of the frames that were sent on another path during the current stall.
  size_t withdrawn_bytes = 0;
  /// The connection is not opened again before this time.
  TimePoint retry_time;
  /// Data bytes in the current review period.
  size_t period_bytes = 0;
};

}  // namespace eagerpipe::transport
