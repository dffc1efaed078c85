#include "capture/record_filter.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kHeaderBytes = CaptureFramer::kHeaderBytes;
/// More zeros than this are not a hole in the file, but its unwritten end.
constexpr uint64_t kMaxHoleBytes = 16U << 20;

}  // namespace

MutableByteView RecordFilter::get_space(size_t size) {
  // After a cut, the next record can start before the end of the last one.
  const uint64_t next_offset = next_record_ ? next_record_->offset : reader_.get_offset();
  if (next_offset > buffer_offset_ + kHeaderBytes) {
    const ByteView kept = get_bytes(next_offset - kHeaderBytes, end_offset_);
    std::memmove(buffer_.data(), kept.data(), kept.size());
    buffer_offset_ = next_offset - kHeaderBytes;
  }
  buffer_.resize(std::max(buffer_.size(), end_offset_ - buffer_offset_ + size));
  return MutableByteView(buffer_).subspan(end_offset_ - buffer_offset_, size);
}

void RecordFilter::commit(size_t size) {
  const size_t index = to_text(get_bytes(end_offset_, end_offset_ + size)).find_last_not_of('\0');
  if (index != std::string_view::npos) {
    nonzero_end_offset_ = end_offset_ + index + 1;
  }
  end_offset_ += size;
}

void RecordFilter::release_memory() {
  get_space(0);
  buffer_.resize(end_offset_ - buffer_offset_);
  buffer_.shrink_to_fit();
}

bool RecordFilter::is_stopped() const {
  return end_offset_ - nonzero_end_offset_ > kMaxHoleBytes || (reader_.needs_file_header() && !ends_in_zeros());
}

bool RecordFilter::ends_in_zeros() const {
  return nonzero_end_offset_ <= returned_offset_ && end_offset_ >= returned_offset_ + kHeaderBytes;
}

std::optional<RecordFilter::Record> RecordFilter::read_record(bool is_at_end) {
  using InputState = CaptureReader::InputState;
  ByteView input = get_bytes(reader_.get_input_bytes(), end_offset_);
  for (CaptureReader::Item item; reader_.read_item(input, is_at_end ? InputState::kPaused : InputState::kOpen, item);) {
    if (item.outcome && item.damage.empty()) {
      return Record{item.offset, item.get_end_offset(), item.record.kind == CaptureFramer::Kind::kPcapPacket};
    }
    has_skipped_ = true;
    if (damage_.empty()) {
      damage_ = item.damage;
    }
  }
  return std::nullopt;
}

ByteView RecordFilter::take_records(size_t max_bytes, bool is_at_end) {
  size_t size = 0;
  for (;; next_record_.reset()) {
    next_record_ = next_record_ ? next_record_ : read_record(is_at_end);
    if (!next_record_) {
      break;
    }
    const auto [offset, end_offset, is_pcap_packet] = *next_record_;
    // In a preallocated file, a record that ends in the zeros may be written only in part.
    const bool may_be_partial =
        is_pcap_packet && nonzero_end_offset_ < end_offset && (!is_at_end || end_offset_ >= end_offset + kHeaderBytes);
    if (may_be_partial || (size > 0 && (has_skipped_ || size + end_offset - offset > max_bytes))) {
      break;
    }
    if (size == 0) {
      follows_damage_ = std::exchange(has_skipped_, false);
      has_passed_damage_ |= follows_damage_;
    }
    size += end_offset - offset;
    returned_offset_ = end_offset;
  }
  return size == 0 ? ByteView() : get_bytes(returned_offset_ - size, returned_offset_);
}

}  // namespace eagerpipe
