#pragma once

#include <span>

#include "transport/base_round_trip.h"
#include "transport/control_queue.h"
#include "transport/outbound_channels.h"
#include "transport/outgoing_frame.h"
#include "transport/path_selector.h"
#include "transport/period_minimum.h"

namespace eagerpipe::transport {

/// Keeps duplicates from feeding the congestion that caused them. After each resend that proves unnecessary, the next
/// waits twice as long, until the link has delivered many times the wasted bytes.
class ResendBackoff {
 public:
  /// A stalled path has delivered `bytes` that were also sent on another.
  void record_duplicates(size_t bytes) {
    factor_ = bytes > 0 ? std::min(2 * factor_, kMaxFactor) : factor_;
    remaining_bytes_ += bytes * kBytesPerDuplicateByte;
  }
  void record_acknowledged(size_t bytes) {
    remaining_bytes_ -= std::min(remaining_bytes_, bytes);
    factor_ = remaining_bytes_ == 0 ? 1 : factor_;
  }
  int get_factor() const { return factor_; }

 private:
  static constexpr int kMaxFactor = 16;
  static constexpr size_t kBytesPerDuplicateByte = 32;

  int factor_ = 1;
  size_t remaining_bytes_ = 0;
};

/// Sends a link's frames within its credit, keeps them until they are acknowledged, and resends those of a lost path.
class FrameSender {
 public:
  FrameSender(TransportContext& context, const std::span<Path>& paths, bool has_checksums, ControlQueue& control,
              OutboundChannels& channels);
  ~FrameSender() { clear(); }

  /// Queues on the connections whatever may be sent. `status` has the fields that every header carries.
  /// Returns whether it queued a frame.
  bool send_frames(FrameHeader& status);
  /// Applies the acknowledgments, credit and port loads of a received header. Throws FormatError.
  void apply_status(const FrameHeader& header, TimePoint arrival_time);
  /// Makes the unacknowledged frames of `path` wait for another path.
  void withdraw_frames(Path& path);
  /// Gives up the link credit beyond `keep_bytes` that the backlog does not need. Returns the amount.
  uint64_t return_credit(uint64_t keep_bytes);
  void tick(Duration elapsed);
  void clear();

  BaseRoundTrip& get_round_trip_estimator() { return base_round_trip_; }
  /// The data frames have paused for a measurement of the base round trip, and none is in flight.
  bool is_drained() const { return base_round_trip_.is_drain_due() && data_window_.frames.empty(); }
  /// The round trip without queues. It is common to the paths, because a path that opens under load never sees its own.
  Duration get_base_round_trip() const { return base_round_trip_.get().value_or(Duration::zero()); }
  bool has_round_trip() const { return base_round_trip_.get().has_value(); }
  /// The wait for a batch does not count as queue delay.
  void set_batch_interval(Duration interval) { batch_interval_ = interval; }
  void record_peer_path(Path& path) { selector_.record_peer_path(path); }
  Path* select_control_path() { return selector_.select_for_control(); }
  ResendBackoff& get_resend_backoff() { return resend_backoff_; }
  bool has_unacknowledged_control() const { return control_charge_ > 0 || !control_.empty(); }
  uint64_t get_credit_limit() const { return credit_limit_; }
  uint64_t get_credit_bytes() const { return credit_limit_ - used_credit_; }
  uint64_t get_credit_request() const;
  bool is_out_of_credit() const;
  /// An acknowledgment, a grant or a new path may let it send more.
  bool has_backlog() const { return resend_count_ > 0 || !control_.empty() || channels_.get_backlog_charge() > 0; }
  /// A delay would not make its writes cheaper, or would stop a producer.
  bool has_urgent_output() const {
    return resend_count_ > 0 || control_.get_frame_count() > 1 || channels_.has_full_batch() || is_out_of_credit();
  }
  /// Returns and clears for about how long data has waited for a path.
  Duration take_path_limited_duration() { return std::exchange(path_limited_duration_, {}); }
  /// Returns and clears the count of data bytes sent.
  size_t take_sent_bytes() { return std::exchange(sent_bytes_, 0); }
  Duration get_queue_delay() const;
  Duration get_path_delay() const;
  Duration get_network_delay() const { return network_delay_; }
  double get_burst_rate() const;
  uint64_t take_acknowledged_bytes() { return std::exchange(acknowledged_bytes_, 0); }

 private:
  /// The frames of one kind from the oldest unacknowledged one.
  struct Window {
    FrameKind kind;
    uint64_t first_sequence = 0;
    RingQueue<OutgoingFrame, 64> frames;

    uint64_t get_next_sequence() const { return first_sequence + frames.size(); }
  };

  /// What one header acknowledged on one path.
  struct Delivery {
    size_t burst_bytes = 0;
    /// Of the sampled frame; `queued_bytes` is 0 if there is none.
    size_t queued_bytes = 0;
    size_t body_bytes = 0;
    uint64_t sequence = 0;
    TimePoint send_time;
    TimePoint queue_time;
    bool is_urgent = false;
    bool has_live_items = false;
  };
  using Deliveries = std::array<Delivery, kMaxPathCount>;

  bool resend_frames(Window& window, FrameHeader& status);
  void send_control_frames(FrameHeader& status);
  void send_data_frames(FrameHeader& status);
  void transmit(Window& window, size_t index, Path& path, FrameHeader& status);
  void acknowledge(Window& window, uint64_t sequence, Deliveries& deliveries);
  void acknowledge_prefix(Window& window, uint64_t count, Deliveries& deliveries);
  void record_deliveries(const Deliveries& deliveries, TimePoint answer_time);

  TransportContext& context_;
  const std::span<Path>& paths_;
  bool has_checksums_;
  ControlQueue& control_;
  OutboundChannels& channels_;
  PathSelector selector_;
  Window control_window_{FrameKind::kControl};
  Window data_window_{FrameKind::kData};
  size_t control_charge_ = 0;
  size_t resend_count_ = 0;
  ResendBackoff resend_backoff_;
  uint64_t credit_limit_ = 0;
  uint64_t used_credit_ = 0;
  uint64_t transmission_count_ = 0;
  size_t sent_bytes_ = 0;
  bool is_path_limited_ = false;
  Duration path_limited_duration_{};
  bool has_delay_sample_ = false;
  Duration batch_interval_{};
  Duration queue_delay_{};
  /// An average, and its latest sample. A paused link has few samples, so the average alone would outlast the queue.
  Duration network_delay_{};
  Duration last_network_delay_{};
  /// The part of it that no pause of excess traffic removes.
  PeriodMinimum lasting_delay_;
  /// The unacknowledged frames that have excess items.
  size_t excess_frame_count_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  /// Averages over recent frames. The initial time keeps one mistimed first frame from showing a high rate.
  double frame_bytes_ = 0;
  Duration frame_round_trip_ = 1ms;
  BaseRoundTrip base_round_trip_;
};

}  // namespace eagerpipe::transport
