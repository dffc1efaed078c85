#include "transport/frame_sender.h"

#include <bit>

#include <fmt/format.h>

#include "base/hash.h"
#include "base/load_control.h"

namespace eagerpipe::transport {

FrameSender::FrameSender(TransportContext& context, const std::span<Path>& paths, bool has_checksums,
                         ControlQueue& control, OutboundChannels& channels)
    : context_(context),
      paths_(paths),
      has_checksums_(has_checksums),
      control_(control),
      channels_(channels),
      selector_(context, paths) {}

bool FrameSender::send_frames(FrameHeader& status) {
  const uint64_t previous_count = transmission_count_;
  if (resend_frames(control_window_, status)) {
    send_control_frames(status);
    // A data frame depends on every control record before it, such as the one that opens its channel.
    if (resend_frames(data_window_, status) && control_.empty() && !base_round_trip_.is_drain_due()) {
      send_data_frames(status);
    }
  }
  return transmission_count_ != previous_count;
}

/// The receiver holds later frames back for these, so they do not wait for a window. Returns false if no path is
/// healthy.
bool FrameSender::resend_frames(Window& window, FrameHeader& status) {
  for (size_t i = 0; i < window.frames.size() && resend_count_ > 0; ++i) {
    OutgoingFrame& frame = window.frames[i];
    if (!frame.is_acknowledged && frame.path_index == OutgoingFrame::kNoPath) {
      Path* path = selector_.select_for_control();
      if (path == nullptr) {
        return false;
      }
      --resend_count_;
      ++context_.resent_frame_count;
      frame.is_resent = true;
      transmit(window, i, *path, status);
    }
  }
  return true;
}

void FrameSender::send_control_frames(FrameHeader& status) {
  while (!control_.empty() && control_charge_ + compute_frame_charge(kMaxControlFrameBytes) <= kControlWindowBytes) {
    const std::optional<uint64_t> key = channels_.find_next_key();
    Path* path = selector_.select_before_data(key, channels_.get_backlog_charge());
    if (path == nullptr) {
      return;
    }
    OutgoingFrame frame{.control_body = control_.take_frame_body()};
    frame.body_bytes = frame.control_body.size();
    frame.body_checksum = has_checksums_ ? compute_crc32c(frame.control_body) : 0;
    control_charge_ += frame.get_charge();
    control_window_.frames.push_back(std::move(frame));
    transmit(control_window_, control_window_.frames.size() - 1, *path, status);
  }
}

void FrameSender::send_data_frames(FrameHeader& status) {
  // Only `static_hash` can have work for another path after one has failed.
  const bool is_static = context_.settings.port_policy == TransportSettings::PortPolicy::kStaticHash;
  is_path_limited_ = false;
  for (size_t failure_count = 0; failure_count < (is_static ? paths_.size() : 1);) {
    // No scheduler orders the links at a port, so its queue delays the live frames of all of them.
    channels_.set_excess_paused(excess_frame_count_ > 0 &&
                                std::min(network_delay_, last_network_delay_) - lasting_delay_.get() >
                                    kLoadControl.max_excess_queue_delay);
    const std::optional<uint64_t> key = channels_.find_next_key();
    if (!key || is_out_of_credit()) {
      return;
    }
    Path* path = selector_.select_for_data(*key, channels_.get_backlog_charge());
    if (path == nullptr) {
      is_path_limited_ = true;
      ++failure_count;
      continue;
    }
    OutgoingFrame frame = channels_.build_frame(path->estimator.get_frame_bytes(), get_credit_bytes(),
                                                [&](uint64_t other) { return selector_.may_carry(*path, other); });
    if (frame.record_count == 0) {
      ++failure_count;
      continue;
    }
    frame.control_dependency = control_window_.get_next_sequence();
    used_credit_ += frame.get_charge();
    excess_frame_count_ += frame.has_excess_items ? 1 : 0;
    sent_bytes_ += frame.body_bytes;
    selector_.record_data_frame(*path, frame.body_bytes);
    const bool is_large = frame.body_bytes >= kMaxDataFrameBytes / 2;
    data_window_.frames.push_back(std::move(frame));
    transmit(data_window_, data_window_.frames.size() - 1, *path, status);
    if (is_large) {
      path->connection->flush();  // The peer can read it while the next frame is built.
    }
    failure_count = 0;
  }
}

void FrameSender::transmit(Window& window, size_t index, Path& path, FrameHeader& status) {
  OutgoingFrame& frame = window.frames[index];
  path.has_progress = path.has_progress || !path.is_awaiting_answer();
  frame.path_index = &path - paths_.data();
  frame.send_time = context_.loop.refresh_time();
  const bool is_short_of_space =
      window.kind == FrameKind::kControl ? control_charge_ > kControlWindowBytes / 4 : channels_.is_memory_low();
  frame.transmission = path.estimator.record_sent(frame.send_time, frame.body_bytes, get_base_round_trip(),
                                                  frame.is_resent || is_short_of_space);

  status.credit_request = get_credit_request();
  FrameHeader header = status;
  header.kind = window.kind;
  header.flags |= frame.is_urgent() ? kAcknowledgeNow : 0;
  header.body_bytes = frame.body_bytes;
  header.record_count = frame.record_count;
  header.sequence = window.first_sequence + index;
  header.control_dependency = frame.control_dependency;
  path.connection->queue_header(header, frame.body_checksum);
  path.connection->queue_copy(frame.control_body);
  for (const Slice& slice : frame.data_body) {
    path.connection->queue_slice(slice);
  }
  frame.is_referenced = frame.is_referenced || path.connection->has_references();
  if (frame.is_resent) {
    frame.mark_exposed();  // The acknowledgment may be that of an earlier transmission.
  }
  ++transmission_count_;
}

void FrameSender::apply_status(const FrameHeader& header, TimePoint arrival_time) {
  credit_limit_ = std::max(credit_limit_, header.credit_limit);
  selector_.set_remote_loads(header.port_loads);
  const auto& bits = header.selective_acknowledgments;
  if (header.acknowledged_control_count <= control_window_.first_sequence &&
      header.acknowledged_data_count <= data_window_.first_sequence && (bits[0] | bits[1]) == 0) {
    return;
  }
  Deliveries deliveries{};
  acknowledge_prefix(control_window_, header.acknowledged_control_count, deliveries);
  acknowledge_prefix(data_window_, header.acknowledged_data_count, deliveries);
  for (size_t word = 0; word < bits.size(); ++word) {
    for (uint64_t remaining = bits[word]; remaining != 0; remaining &= remaining - 1) {
      acknowledge(data_window_, header.acknowledged_data_count + word * 64 + std::countr_zero(remaining), deliveries);
    }
  }
  record_deliveries(deliveries, arrival_time - std::chrono::microseconds(header.acknowledgment_delay_us));
  channels_.review_waiting_channels();
}

void FrameSender::acknowledge_prefix(Window& window, uint64_t count, Deliveries& deliveries) {
  for (; window.first_sequence < count; ++window.first_sequence) {
    acknowledge(window, window.first_sequence, deliveries);
    if (window.kind == FrameKind::kData) {
      channels_.record_delivery(window.frames.front());
    }
    window.frames.pop_front();
  }
}

void FrameSender::acknowledge(Window& window, uint64_t sequence, Deliveries& deliveries) {
  if (sequence >= window.get_next_sequence()) {
    throw FormatError(fmt::format("the peer acknowledged frame {}, which was not sent", sequence));
  }
  if (sequence < window.first_sequence || window.frames[sequence - window.first_sequence].is_acknowledged) {
    return;
  }
  OutgoingFrame& frame = window.frames[sequence - window.first_sequence];
  frame.is_acknowledged = true;
  frame.data_body.clear();
  resend_backoff_.record_acknowledged(frame.is_resent ? 0 : frame.body_bytes);
  if (window.kind == FrameKind::kControl) {
    control_charge_ -= frame.get_charge();
  } else {
    channels_.release_frame(frame.body_bytes);
    excess_frame_count_ -= frame.has_excess_items ? 1 : 0;
    acknowledged_bytes_ += frame.body_bytes;
  }
  const size_t path_index = std::exchange(frame.path_index, OutgoingFrame::kNoPath);
  if (path_index == OutgoingFrame::kNoPath) {
    --resend_count_;
    return;
  }
  paths_[path_index].estimator.record_removed(frame.body_bytes);
  paths_[path_index].has_progress = true;
  if (window.kind == FrameKind::kData && !frame.is_resent) {
    Delivery& delivery = deliveries[path_index];
    // The peer reports the arrival of the first request.
    if (delivery.is_urgent) {
      delivery.burst_bytes += frame.transmission.requested_bytes;
    } else {
      delivery = {.queued_bytes = frame.transmission.queued_bytes,
                  .body_bytes = frame.body_bytes,
                  .sequence = sequence,
                  .send_time = frame.send_time,
                  .queue_time = frame.queue_time,
                  .is_urgent = frame.is_urgent(),
                  .has_live_items = frame.has_live_items};
    }
  }
}

/// `answer_time` is when the acknowledgment would have arrived if neither thread had made it wait. It is exact for the
/// frame that the peer has reported, and too early for requests that arrived after that one on other paths. So a peer
/// that is scheduled late never makes a path look slow.
void FrameSender::record_deliveries(const Deliveries& deliveries, TimePoint answer_time) {
  const TimePoint now = context_.loop.get_time();
  const auto used_deliveries = std::span(deliveries).first(paths_.size());
  const uint64_t last_sequence = std::ranges::max(used_deliveries, {}, &Delivery::sequence).sequence;
  const auto request_count = std::ranges::count_if(used_deliveries, &Delivery::is_urgent);
  for (size_t i = 0; i < paths_.size(); ++i) {
    const Delivery& delivery = deliveries[i];
    PathEstimator& estimator = paths_[i].estimator;
    estimator.record_burst(delivery.burst_bytes);
    const bool is_reported = request_count > 0 ? delivery.is_urgent : delivery.sequence == last_sequence;
    if (delivery.queued_bytes == 0 || !is_reported || answer_time <= delivery.send_time) {
      continue;
    }
    const Duration round_trip = answer_time - delivery.send_time;
    if (request_count <= 1) {
      base_round_trip_.record_sample(round_trip, now);
      const double rate = static_cast<double>(delivery.body_bytes) / to_seconds(round_trip);
      context_.max_frame_rate = std::max(context_.max_frame_rate, rate);
      estimator.set_fastest_frame_rate(context_.fastest_frame_rate = std::max(context_.fastest_frame_rate, rate));
      frame_bytes_ += (static_cast<double>(delivery.body_bytes) - frame_bytes_) / 8;
      frame_round_trip_ += (round_trip - frame_round_trip_) / 8;
    }
    estimator.record_delivery(now, delivery.queued_bytes, round_trip - get_base_round_trip());
    last_network_delay_ = round_trip - get_base_round_trip();
    lasting_delay_.record_sample(last_network_delay_, now);
    network_delay_ += (last_network_delay_ - network_delay_) / 8;
    channels_.set_congested(network_delay_ > kLoadControl.full_port_delay);
    const Duration delay =
        std::max<Duration>((delivery.is_urgent ? now : answer_time - batch_interval_) - delivery.queue_time, 0s);
    queue_delay_ += (delay - queue_delay_) / 8;
    has_delay_sample_ = true;
    if (delivery.has_live_items) {
      context_.recovery_pacer.record_live_delay(delay - get_base_round_trip());
    }
  }
}

void FrameSender::withdraw_frames(Path& path) {
  for (Window* window : {&control_window_, &data_window_}) {
    for (size_t i = 0; i < window->frames.size(); ++i) {
      if (OutgoingFrame& frame = window->frames[i]; frame.path_index == &path - paths_.data()) {
        frame.mark_exposed();
        frame.path_index = OutgoingFrame::kNoPath;
        path.estimator.record_removed(frame.body_bytes);
        ++resend_count_;
      }
    }
  }
}

uint64_t FrameSender::get_credit_request() const {
  // With less in flight, the backlog alone exceeds the window, or the receiver's memory is scarce.
  constexpr uint64_t kMinLongPathBytes = 1U << 20;
  // The receiver has already renewed the credit of the frames in flight. So only a request that adds those to the
  // backlog shows it that the window is smaller than the path's bandwidth-delay product.
  const uint64_t backlog_charge = channels_.get_backlog_charge();
  const uint64_t flight_bytes = channels_.get_flight_bytes();
  const bool is_window_short = backlog_charge > get_credit_bytes() && flight_bytes >= kMinLongPathBytes;
  return used_credit_ + backlog_charge + (is_window_short ? flight_bytes : 0);
}

bool FrameSender::is_out_of_credit() const {
  return get_credit_bytes() < std::min(kMinGrantBytes, channels_.get_backlog_charge());
}

uint64_t FrameSender::return_credit(uint64_t keep_bytes) {
  keep_bytes = is_out_of_credit() ? 0 : std::max<uint64_t>(keep_bytes, channels_.get_backlog_charge());
  const uint64_t bytes = get_credit_bytes() - std::min(get_credit_bytes(), keep_bytes);
  used_credit_ += bytes;
  return bytes;
}

void FrameSender::tick(Duration elapsed) {
  path_limited_duration_ += is_path_limited_ ? elapsed : Duration::zero();
  if (!std::exchange(has_delay_sample_, false)) {
    queue_delay_ /= 2;
  }
}

void FrameSender::clear() {
  for (size_t i = 0; i < data_window_.frames.size(); ++i) {
    data_window_.frames[i].mark_exposed();
  }
  control_window_.frames.clear();
  data_window_.frames.clear();
  resend_count_ = 0;
}

double FrameSender::get_burst_rate() const {
  const auto port_count =
      std::ranges::count_if(paths_, [](const Path& path) { return path.local_port == path.remote_port; });
  return static_cast<double>(port_count) * frame_bytes_ / to_seconds(frame_round_trip_);
}

Duration FrameSender::get_queue_delay() const {
  const TimePoint now = context_.loop.get_time();
  Duration delay = std::max(queue_delay_, now - channels_.get_oldest_queue_time() - batch_interval_);
  if (!data_window_.frames.empty()) {
    const OutgoingFrame& oldest = data_window_.frames.front();
    delay = std::max(delay, now - oldest.queue_time - (oldest.is_urgent() ? Duration::zero() : kTickInterval));
  }
  return delay;
}

Duration FrameSender::get_path_delay() const {
  const TimePoint now = context_.loop.get_time();
  Duration delay{};
  for (const Window* window : {&control_window_, &data_window_}) {
    delay = window->frames.empty() ? delay : std::max(delay, now - window->frames.front().send_time);
  }
  return delay;
}

}  // namespace eagerpipe::transport
