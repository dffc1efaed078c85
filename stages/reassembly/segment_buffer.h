#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "eagerpipe/serialization.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// Byte ranges that wait for earlier ones: TCP segments or IP fragments. Where two overlap, the one
/// with the higher Validity wins, and then the first to arrive.
class SegmentBuffer {
 public:
  /// Snapshots store these values.
  enum class Validity : uint8_t {
    /// A few zero bytes that may be Ethernet padding within the IP length.
    kPossiblePadding,
    /// The receiver discards the segment, unless the checksum was left to the sender's or the capture's offloading.
    kWrongChecksum,
    kValid,
  };

  /// The packet that carried a segment.
  struct Arrival {
    uint64_t clock_ns = 0;
    /// Negative if a snapshot of version 1 did not store it.
    int64_t time_ns = -1;
    int64_t acknowledgment_number = TcpPositionRecord::kUnknown;
    Validity validity = Validity::kValid;
  };

  struct Segment {
    Bytes captured;
    /// Before truncation.
    uint32_t size = 0;
    Arrival arrival;

    PacketBytes get_bytes() const { return {captured, size}; }
  };

  /// Copies the parts of `bytes` that are new. Returns false if another part differs from stored bytes
  /// and both are valid.
  bool insert(uint64_t offset, PacketBytes bytes, const Arrival& arrival);

  /// Removes the segment with the lowest offset.
  Segment take_first() { return take(segments_.begin()); }

  /// By offset; no two overlap.
  const std::map<uint64_t, Segment>& get_segments() const { return segments_; }
  uint64_t get_covered_bytes() const { return covered_bytes_; }

  /// Returns how long the receiver has been acknowledging the first hole, whichever that was meanwhile.
  uint64_t track_acknowledgment(bool is_acknowledged, uint64_t clock_ns) {
    acknowledgment_clock_ns_ = is_acknowledged ? std::min(acknowledgment_clock_ns_, clock_ns) : UINT64_MAX;
    return is_acknowledged ? clock_ns - acknowledgment_clock_ns_ : 0;
  }

  /// A function of the contents alone, because eviction depends on it.
  size_t get_state_bytes() const { return captured_bytes_ + segments_.size() * kSegmentOverheadBytes; }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);

 private:
  static constexpr size_t kSegmentOverheadBytes = 128;

  using Iterator = std::map<uint64_t, Segment>::iterator;

  /// The first segment that ends after `offset`.
  Iterator find_overlap(uint64_t offset);
  Segment take(Iterator position);
  bool fill_holes(uint64_t offset, PacketBytes bytes, const Arrival& arrival);

  std::map<uint64_t, Segment> segments_;
  uint64_t covered_bytes_ = 0;
  size_t captured_bytes_ = 0;
  uint64_t acknowledgment_clock_ns_ = UINT64_MAX;
};

}  // namespace eagerpipe
