#include "capture/record_filter.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr size_t kHeaderBytes = CaptureFramer::kHeaderBytes;

/// Where the packet data of an incomplete pcapng block ends by its own length field, or 0 if it has none or that does
/// not fit into `block_bytes`.
size_t find_packet_data_end(const CaptureFramer& framer, ByteView block, size_t block_bytes) {
  const auto type = framer.load<uint32_t>(block.data());
  if (type == kSimplePacketBlock) {
    return std::min(block_bytes, size_t{12} + framer.load<uint32_t>(&block[8]));
  }
  if ((type != kPacketBlock && type != kObsoletePacketBlock) || block.size() < 24) {
    return 0;
  }
  const size_t data_end = size_t{28} + framer.load<uint32_t>(&block[20]);
  return data_end < block_bytes ? data_end : 0;
}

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

bool RecordFilter::has_wrong_block_length() {
  const CaptureFramer& framer = reader_.get_framer();
  const uint64_t block_offset = reader_.get_offset();
  const ByteView block = get_bytes(block_offset, end_offset_);
  if (framer.get_format() != CaptureFormat::kPcapng || block.size() < kHeaderBytes) {
    return false;
  }
  const size_t block_bytes = framer.measure(block.data()).size;
  if (block_bytes <= block.size()) {
    return false;
  }
  const size_t min_start = std::max<size_t>(find_packet_data_end(framer, block, block_bytes), 1);
  // Blocks are found by their trailing lengths, so each byte is searched once.
  for (size_t end = std::max(block_offset + min_start + kHeaderBytes, searched_offset_ + 1) - block_offset;
       end <= block.size(); ++end) {
    const size_t size = framer.load<uint32_t>(&block[end - 4]);
    if (size >= kHeaderBytes && size <= end - min_start && framer.load<uint32_t>(&block[end - size + 4]) == size &&
        framer.is_plausible(&block[end - size])) {
      return true;
    }
    searched_offset_ = block_offset + end;
  }
  return false;
}

std::optional<RecordFilter::Record> RecordFilter::read_record(bool is_at_end) {
  using InputState = CaptureReader::InputState;
  ByteView input = get_bytes(reader_.get_input_bytes(), end_offset_);
  const InputState state = is_finished_ ? InputState::kEnded : is_at_end ? InputState::kPaused : InputState::kOpen;
  for (CaptureReader::Item item;
       reader_.read_item(input, state, item) || (state == InputState::kPaused && has_wrong_block_length() &&
                                                 reader_.read_item(input, InputState::kEnded, item));) {
    if (item.outcome && item.damage.empty()) {
      return Record{.offset = item.offset,
                    .end_offset = item.get_end_offset(),
                    .is_pcap_packet = item.record.kind == CaptureFramer::Kind::kPcapPacket,
                    .is_packet = item.outcome == CaptureParser::Outcome::kPacket};
    }
    if (!has_skipped_) {
      return Record{item.offset, item.offset + std::max<uint64_t>(item.record.size, kHeaderBytes), false, item.damage,
                    true};
    }
  }
  return std::nullopt;
}

bool RecordFilter::may_be_partial(const Record& record, bool is_at_end) const {
  const bool has_zeros_after = !is_at_end || end_offset_ >= record.end_offset + kHeaderBytes;
  if (!record.is_damaged) {
    return record.is_pcap_packet && nonzero_end_offset_ < record.end_offset && has_zeros_after;
  }
  // The trailing length of a whole pcapng block has zeros, but not only.
  return !is_finished_ && record.offset < nonzero_end_offset_ && record.end_offset <= end_offset_ &&
         nonzero_end_offset_ + (has_zeros_after ? 1 : sizeof(uint32_t)) <= record.end_offset;
}

ByteView RecordFilter::take_records(size_t max_bytes, bool is_at_end) {
  size_t size = 0;
  for (;; next_record_.reset()) {
    next_record_ = next_record_ ? next_record_ : read_record(is_at_end);
    if (!next_record_ || may_be_partial(*next_record_, is_at_end)) {
      break;
    }
    if (next_record_->is_damaged) {
      has_skipped_ = true;
      damage_ = damage_.empty() ? next_record_->damage : damage_;
      continue;
    }
    const uint64_t offset = next_record_->offset;
    const uint64_t end_offset = next_record_->end_offset;
    if (size > 0 && (has_skipped_ || size + end_offset - offset > max_bytes)) {
      break;
    }
    if (size == 0) {
      follows_damage_ = std::exchange(has_skipped_, false);
      has_passed_damage_ |= follows_damage_;
    }
    size += end_offset - offset;
    returned_offset_ = end_offset;
    if (next_record_->is_packet) {
      last_packet_offset_ = offset;
      last_packet_end_ = end_offset;
    }
  }
  return size == 0 ? ByteView() : get_bytes(returned_offset_ - size, returned_offset_);
}

}  // namespace eagerpipe
