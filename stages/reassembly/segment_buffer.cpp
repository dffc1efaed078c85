#include "stages/reassembly/segment_buffer.h"

#include <algorithm>

namespace eagerpipe {

SegmentBuffer::Iterator SegmentBuffer::find_overlap(uint64_t offset) {
  const auto next = segments_.upper_bound(offset);
  return next != segments_.begin() && offset - std::prev(next)->first < std::prev(next)->second.size ? std::prev(next)
                                                                                                     : next;
}

bool SegmentBuffer::insert(uint64_t offset, PacketBytes bytes, const Arrival& arrival) {
  std::vector<std::pair<uint64_t, Segment>> replaced;
  for (auto next = find_overlap(offset); next != segments_.end() && next->first < offset + bytes.get_size();) {
    if (const auto current = next++; current->second.arrival.validity < arrival.validity) {
      const uint64_t current_offset = current->first;
      replaced.emplace_back(current_offset, take(current));
    }
  }
  // Captured bytes of any validity are better than those that truncation has removed from `bytes`.
  const size_t leading_bytes = replaced.empty() ? bytes.get_size() : bytes.get_captured().size();
  const bool is_consistent = fill_holes(offset, bytes.resize(leading_bytes), arrival);
  for (const auto& [replaced_offset, segment] : replaced) {
    if (segment.arrival.validity != Validity::kPossiblePadding) {
      fill_holes(replaced_offset, segment.get_bytes(), segment.arrival);
    }
  }
  fill_holes(offset + leading_bytes, bytes.skip(leading_bytes), arrival);
  return is_consistent || arrival.validity != Validity::kValid;
}

bool SegmentBuffer::fill_holes(uint64_t offset, PacketBytes bytes, const Arrival& arrival) {
  auto next = find_overlap(offset);
  bool is_consistent = true;
  while (bytes.get_size() > 0) {
    size_t size = bytes.get_size();
    if (next != segments_.end() && next->first <= offset) {
      const PacketBytes stored = next->second.get_bytes().skip(offset - next->first);
      const size_t comparable_bytes = std::min(stored.get_captured().size(), bytes.get_captured().size());
      is_consistent &= std::ranges::equal(stored.get_captured().first(comparable_bytes),
                                          bytes.get_captured().first(comparable_bytes));
      size = std::min(size, stored.get_size());
      ++next;
    } else {
      size = next == segments_.end() ? size : std::min<uint64_t>(size, next->first - offset);
      const PacketBytes part = bytes.resize(size);
      segments_.emplace_hint(
          next, offset,
          Segment{Bytes(part.get_captured().begin(), part.get_captured().end()), static_cast<uint32_t>(size), arrival});
      covered_bytes_ += size;
      captured_bytes_ += part.get_captured().size();
    }
    offset += size;
    bytes = bytes.skip(size);
  }
  return is_consistent;
}

SegmentBuffer::Segment SegmentBuffer::take(Iterator position) {
  Segment segment = std::move(segments_.extract(position).mapped());
  covered_bytes_ -= segment.size;
  captured_bytes_ -= segment.captured.size();
  return segment;
}

void SegmentBuffer::save(ByteWriter& writer) const {
  writer(static_cast<uint32_t>(segments_.size()));
  for (const auto& [offset, segment] : segments_) {
    const Arrival& arrival = segment.arrival;
    writer(offset, segment.captured, segment.size, arrival.clock_ns, arrival.time_ns, arrival.acknowledgment_number,
           arrival.validity);
  }
  writer(acknowledgment_clock_ns_);
}

void SegmentBuffer::load(ByteReader& reader, uint8_t version) {
  uint32_t segment_count = 0;
  reader(segment_count);
  for (uint32_t index = 0; index < segment_count; ++index) {
    uint64_t offset = 0;
    Segment segment;
    Arrival& arrival = segment.arrival;
    reader(offset, segment.captured, segment.size, arrival.clock_ns);
    if (version >= 2) {
      reader(arrival.time_ns, arrival.acknowledgment_number, arrival.validity);
    }
    if (offset > INT64_MAX || segment.size < segment.captured.size()) {
      throw FormatError("a buffered segment's offset or size is out of range");
    }
    fill_holes(offset, segment.get_bytes(), arrival);
  }
  if (version >= 4) {
    reader(acknowledgment_clock_ns_);
  }
}

}  // namespace eagerpipe
