// The input of one lane of a stream. Each record is self-contained, so a reader can start at any chunk.
#pragma once

#include "eagerpipe/records.h"
#include "stages/packet_parsing/capture_parser.h"

namespace eagerpipe {

/// What the splitter has read from the capture. Ingress logs and archives store it.
struct LaneRecord {
  static constexpr RecordType kType{63};

  enum class Kind : uint8_t {
    /// The tail is the captured bytes.
    kPacket,
    /// Another lane has a packet with this time. It advances packet time like a packet of this lane.
    kTime,
    /// A file header, after which a jump of the timestamps is expected.
    kFileStart,
    /// A packet that is counted as undecoded.
    kUnknownInterface,
    kPossibleCut,
    /// The tail is an error message.
    kDamage,
    /// The capture declares `offset` packets as dropped.
    kDrops,
    /// No earlier packet of a flow, in any lane, has so early a time.
    kFirstFlow,
  };

  int64_t time_ns = 0;
  /// Of the capture record in the whole stream, as `flow.first_offset` reports it.
  uint64_t offset = 0;
  uint32_t wire_bytes = 0;
  uint16_t link_type = 0;
  uint8_t fcs_bytes = 0;
  Kind kind = Kind::kPacket;

  /// A tap can send any values, so this limits them to the ranges of CapturedPacket.
  CapturedPacket make_packet(ByteView tail) const {
    return {tail, std::max(wire_bytes, static_cast<uint32_t>(tail.size())), link_type,
            std::clamp(time_ns, CapturedPacket::kNoTime, kMaxTimeNs), fcs_bytes};
  }
};

static_assert(std::has_unique_object_representations_v<LaneRecord>);

}  // namespace eagerpipe
