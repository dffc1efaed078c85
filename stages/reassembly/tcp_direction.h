#pragma once

#include <cstdint>

#include "stages/reassembly/payload_filter.h"

namespace eagerpipe {

/// Above the data in flight of most connections, and a thousandth of the sequence space.
inline constexpr int64_t kMaxSequenceDistance = 1 << 22;

/// How far one endpoint's packets say that a direction has got. Any single packet may belong to another connection,
/// so later ones can withdraw its claim.
struct [[gnu::packed]] PositionClaim {
  /// What a packet with a lower position shows.
  enum class Evidence : uint8_t {
    /// Little, because it may be a retransmission.
    kWeak,
    /// That the claim is wrong, unless the capture reordered the packets.
    kStrong,
    kConclusive,
  };

  /// The distance from the direction's next byte. A FIN counts as a byte.
  uint32_t lead_bytes = 0;
  /// One packet has moved it by more than kMaxSequenceDistance, and no other one agrees.
  uint8_t is_doubtful : 1 = 0;
  uint8_t is_disputed : 7 = 0;

  int64_t get_believed_bytes() const { return is_doubtful != 0 ? 0 : lead_bytes; }

  /// `other` is the other endpoint's claim for the same direction.
  void record_position(int64_t distance, Evidence evidence, PositionClaim& other);
};

/// Offsets count the direction's payload and gap bytes from 0.
struct TcpDirection {
  /// The sequence number of offset 0. Until is_started, the last number that the receiver acknowledged.
  uint32_t base_sequence = 0;
  uint16_t is_started : 1 = 0;
  /// The receiver has acknowledged a number near this direction's.
  uint16_t is_confirmed : 1 = 0;
  /// The capture has this sender's checksums, so a wrong one is not just left to offloading.
  uint16_t has_valid_checksum : 1 = 0;
  uint16_t has_lost_segment : 1 = 0;
  /// A segment of this direction had only what may be padding, so a short segment with data may end in padding too.
  uint16_t may_be_padded : 1 = 0;
  /// No packet contradicts the last FIN. `sent` is then its position.
  uint16_t has_fin : 1 = 0;
  uint16_t has_data_after_reset : 1 = 0;
  /// Bytes before FlowExtension::unacknowledged_bytes are not acknowledged either.
  uint16_t has_discarded_bytes : 9 = 0;
  PositionClaim acknowledged;
  PositionClaim sent;
  /// The end of the last PayloadRecord.
  uint64_t forwarded_offset = 0;
  TcpPayloadFilter filter;

  bool is_finished() const { return has_fin != 0 && sent.is_doubtful == 0; }

  /// Keeps the claimed positions when the direction's next byte moves by `distance`.
  void shift_claims(int64_t distance) {
    for (PositionClaim* claim : {&acknowledged, &sent}) {
      if (claim->lead_bytes > 0 && claim->lead_bytes > distance) {
        claim->lead_bytes -= distance;
      } else {
        *claim = {};
      }
    }
  }
};

}  // namespace eagerpipe
