#include "stages/reassembly/segment_buffer.h"

#include <algorithm>

namespace eagerpipe {

bool SegmentBuffer::insert(uint64_t offset, PacketBytes bytes, uint64_t arrival_ns) {
  auto next = segments_.upper_bound(offset);
  if (next != segments_.begin()) {
    const auto previous = std::prev(next);
    if (offset - previous->first < previous->second.size) {
      next = previous;
    }
  }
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
      segments_.emplace_hint(next, offset,
                             Segment{Bytes(part.get_captured().begin(), part.get_captured().end()),
                                     static_cast<uint32_t>(size), arrival_ns});
      covered_bytes_ += size;
      captured_bytes_ += part.get_captured().size();
    }
    offset += size;
    bytes = bytes.skip(size);
  }
  return is_consistent;
}

SegmentBuffer::Segment SegmentBuffer::take_first() {
  Segment segment = std::move(segments_.extract(segments_.begin()).mapped());
  covered_bytes_ -= segment.size;
  captured_bytes_ -= segment.captured.size();
  return segment;
}

void SegmentBuffer::save(ByteWriter& writer) const {
  writer(static_cast<uint32_t>(segments_.size()));
  for (const auto& [offset, segment] : segments_) {
    writer(offset, segment.captured, segment.size, segment.arrival_ns);
  }
}

void SegmentBuffer::load(ByteReader& reader) {
  uint32_t segment_count = 0;
  reader(segment_count);
  for (uint32_t index = 0; index < segment_count; ++index) {
    uint64_t offset = 0;
    Segment segment;
    reader(offset, segment.captured, segment.size, segment.arrival_ns);
    if (offset > INT64_MAX || segment.size < segment.captured.size()) {
      throw FormatError("a buffered segment's offset or size is out of range");
    }
    insert(offset, segment.get_bytes(), segment.arrival_ns);
  }
}

}  // namespace eagerpipe
