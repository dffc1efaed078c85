#pragma once

#include <cstdint>
#include <map>

#include "eagerpipe/serialization.h"
#include "stages/reassembly/packet_decoder.h"

namespace eagerpipe {

/// Byte ranges that wait for earlier ones: TCP segments or IP fragments. Where two overlap, the first to arrive wins.
class SegmentBuffer {
 public:
  struct Segment {
    Bytes captured;
    /// Before truncation.
    uint32_t size = 0;
    uint64_t arrival_ns = 0;

    PacketBytes get_bytes() const { return {captured, size}; }
  };

  /// Copies the parts of `bytes` that are new. Returns false if another part differs from the stored bytes.
  bool insert(uint64_t offset, PacketBytes bytes, uint64_t arrival_ns);

  /// Removes the segment with the lowest offset.
  Segment take_first();

  /// By offset; no two overlap.
  const std::map<uint64_t, Segment>& get_segments() const { return segments_; }
  uint64_t get_covered_bytes() const { return covered_bytes_; }

  /// A function of the contents alone, because eviction depends on it.
  size_t get_state_bytes() const { return captured_bytes_ + segments_.size() * kSegmentOverheadBytes; }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

 private:
  static constexpr size_t kSegmentOverheadBytes = 128;

  std::map<uint64_t, Segment> segments_;
  uint64_t covered_bytes_ = 0;
  size_t captured_bytes_ = 0;
};

}  // namespace eagerpipe
