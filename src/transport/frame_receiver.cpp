#include "transport/frame_receiver.h"

namespace eagerpipe::transport {

bool FrameReceiver::accept_data_frame(uint64_t sequence, DataFrame& frame) {
  if (sequence == data_count_ && frame.control_dependency <= control_count_) {
    ++data_count_;
    return true;
  }
  early_data_bytes_ += frame.body.size();
  early_data_.emplace(sequence, std::move(frame));
  return false;
}

bool FrameReceiver::accept_control_frame(uint64_t sequence, ByteView body) {
  if (sequence == control_count_) {
    ++control_count_;
    return true;
  }
  if (sequence > control_count_ && early_control_.try_emplace(sequence, body.begin(), body.end()).second) {
    early_control_charge_ += compute_frame_charge(body.size());
    if (early_control_charge_ > kControlWindowBytes) {
      throw FormatError("the peer exceeded the control window");
    }
  }
  return false;
}

std::optional<DataFrame> FrameReceiver::take_data_frame() {
  const auto first = early_data_.begin();
  if (first == early_data_.end() || first->first != data_count_ || first->second.control_dependency > control_count_) {
    return std::nullopt;
  }
  ++data_count_;
  early_data_bytes_ -= first->second.body.size();
  return std::move(early_data_.extract(first).mapped());
}

std::optional<Bytes> FrameReceiver::take_control_frame() {
  const auto first = early_control_.begin();
  if (first == early_control_.end() || first->first != control_count_) {
    return std::nullopt;
  }
  ++control_count_;
  early_control_charge_ -= compute_frame_charge(first->second.size());
  return std::move(early_control_.extract(first).mapped());
}

void FrameReceiver::drop_data_frames() {
  early_data_.clear();
  early_data_bytes_ = 0;
}

Duration FrameReceiver::tick(Duration elapsed) {
  const bool has_progress = std::exchange(data_count_at_tick_, data_count_) != data_count_;
  return gap_duration_ = has_progress || early_data_.empty() ? Duration::zero() : gap_duration_ + elapsed;
}

void FrameReceiver::write_acknowledgments(FrameHeader& header) const {
  header.acknowledged_control_count = control_count_;
  header.acknowledged_data_count = data_count_;
  for (const auto& [sequence, frame] : early_data_) {
    const uint64_t bit = sequence - data_count_;
    if (bit >= header.selective_acknowledgments.size() * 64) {
      break;
    }
    header.selective_acknowledgments[bit / 64] |= uint64_t{1} << bit % 64;
  }
}

}  // namespace eagerpipe::transport
