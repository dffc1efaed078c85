#include "capture/record_filter.h"

#include <algorithm>

#include <fmt/core.h>

namespace eagerpipe {
namespace {

using Kind = CaptureFramer::Kind;

constexpr size_t kPrefixBytes = CaptureFramer::kPrefixBytes;
constexpr size_t kPcapRecordHeaderBytes = 16;
/// Limits of the packets at which a search may end.
constexpr uint32_t kMaxLikelyRecordBytes = 512U << 10;
constexpr uint32_t kMaxBlockType = 6;
/// Some writers count a link-layer header only in the captured length.
constexpr uint64_t kMaxExcessBytes = 256;
/// More zeros than this are not a hole in the file, but its unwritten end.
constexpr uint64_t kMaxHoleBytes = 16U << 20;

bool is_zero(uint8_t byte) {
  return byte == 0;
}

bool starts_with_zeros(ByteView bytes) {
  return bytes.size() >= kPcapRecordHeaderBytes && std::ranges::all_of(bytes.first(kPcapRecordHeaderBytes), is_zero);
}

}  // namespace

MutableByteView RecordFilter::get_space(size_t size) {
  if (start_ > 0) {
    std::memmove(buffer_.data(), buffer_.data() + start_, end_ - start_);
    buffer_offset_ += start_;
    end_ -= std::exchange(start_, 0);
  }
  buffer_.resize(std::max(buffer_.size(), end_ + size));
  return MutableByteView(buffer_).subspan(end_, size);
}

void RecordFilter::release_memory() {
  get_space(0);
  buffer_.resize(end_);
  buffer_.shrink_to_fit();
}

bool RecordFilter::is_stopped() const {
  return zero_bytes_ > kMaxHoleBytes || (is_searching_ && parser_.get_framer().get_format() == CaptureFormat::kUnknown);
}

RecordFilter::Check RecordFilter::check_record(ByteView bytes, bool is_strict, CaptureFramer::Record& record) const {
  if (bytes.size() < kPrefixBytes) {
    return Check::kIncomplete;
  }
  const CaptureFramer& framer = parser_.get_framer();
  const auto load_word = [&](size_t offset) { return framer.load<uint32_t>(&bytes[offset]); };
  record = framer.measure(bytes.data());
  if (record.kind == Kind::kInvalid || starts_with_zeros(bytes) || (is_strict && record.size > kMaxLikelyRecordBytes)) {
    return Check::kInvalid;
  }
  if (record.kind == Kind::kPcapPacket && bytes.size() >= kPcapRecordHeaderBytes) {
    const uint32_t captured_bytes = load_word(8);
    const uint32_t wire_bytes = load_word(12);
    const uint32_t ticks_per_s = framer.get_format() == CaptureFormat::kPcapNanoseconds ? 1'000'000'000 : 1'000'000;
    if (is_strict ? captured_bytes == 0 || captured_bytes > wire_bytes || wire_bytes > kMaxLikelyRecordBytes ||
                        load_word(4) >= ticks_per_s
                  : wire_bytes > 0 && captured_bytes > wire_bytes + kMaxExcessBytes) {
      return Check::kInvalid;
    }
  }
  if (record.kind == Kind::kPcapngBlock &&
      ((is_strict && load_word(0) - 1 >= kMaxBlockType) ||
       (record.size <= bytes.size() && load_word(record.size - 4) != record.size))) {
    return Check::kInvalid;
  }
  return record.size > bytes.size() ? Check::kIncomplete : Check::kValid;
}

void RecordFilter::begin_search() {
  if (damage_.empty()) {
    const CaptureFramer& framer = parser_.get_framer();
    const bool is_unframed = end_ - start_ >= kPrefixBytes && framer.measure(&buffer_[start_]).kind == Kind::kInvalid;
    damage_ =
        fmt::format("{} (offset {})", is_unframed ? framer.describe_invalid_record(&buffer_[start_]) : "corrupt record",
                    buffer_offset_ + start_ - zero_bytes_);
  }
  is_searching_ = true;
  zero_bytes_ = 0;
}

bool RecordFilter::find_record(bool is_at_end) {
  if (!is_searching_ && (zero_bytes_ > 0 || starts_with_zeros(get_bytes(start_)))) {
    // A record may start with zeros, so the last ones stay.
    for (; starts_with_zeros(get_bytes(start_)); ++start_) {
      ++zero_bytes_;
    }
    if (end_ - start_ < kPcapRecordHeaderBytes) {
      return false;
    }
    begin_search();
  }
  for (CaptureFramer::Record record; is_searching_ && !is_stopped(); ++start_) {
    Check check = check_record(get_bytes(start_), true, record);
    if (check == Check::kValid) {
      const ByteView rest = get_bytes(start_ + record.size);
      check = check_record(rest, true, record);
      if (check == Check::kValid || (check == Check::kIncomplete && is_at_end)) {
        return true;
      }
    }
    if (check == Check::kIncomplete && (!is_at_end || end_ - start_ < kPrefixBytes)) {
      break;
    }
  }
  return !is_searching_;
}

ByteView RecordFilter::take_records(size_t max_bytes, bool is_at_end) {
  size_t size = 0;
  while (size > 0 || find_record(is_at_end)) {
    const ByteView rest = get_bytes(start_ + size);
    CaptureFramer::Record record;
    Check check = check_record(rest, false, record);
    if (check == Check::kValid) {
      // In a preallocated file, a record that ends in the zeros may be written only in part.
      const ByteView next = rest.subspan(record.size);
      const bool may_be_partial = rest[record.size - 1] == 0 && record.kind == Kind::kPcapPacket &&
                                  (next.size() < kPcapRecordHeaderBytes ? !is_at_end : starts_with_zeros(next));
      check = may_be_partial || (size > 0 && size + record.size > max_bytes) ? Check::kIncomplete : check;
    }
    if (CapturedPacket packet; check == Check::kValid && parser_.parse(record, rest.data(), packet) <=
                                                             CaptureParser::Outcome::kUnknownInterface) {
      size += record.size;
    } else if (size > 0 || check == Check::kIncomplete) {
      break;
    } else {
      begin_search();
      ++start_;
    }
  }
  if (size > 0) {
    follows_damage_ = std::exchange(is_searching_, false);
  }
  start_ += size;
  return get_bytes(start_ - size).first(size);
}

}  // namespace eagerpipe
