#pragma once

#include <optional>
#include <vector>

#include "eagerpipe/serialization.h"
#include "stages/packet_parsing/flow_key.h"

namespace eagerpipe {

/// A copy of a TCP segment that may start a later connection than its flow's. It counts in no flow yet.
struct CandidateSegment {
  /// The two addresses, and the captured part of the segment.
  Bytes bytes;
  /// Of the segment, before truncation.
  uint32_t size = 0;
  std::array<uint16_t, 2> vlan_ids{};
  uint32_t tunnel_id = 0;
  TunnelType tunnel_type = TunnelType::kNone;
  uint8_t ip_version = 0;
  bool has_tunnel_entropy = false;
  /// The endpoint of the flow's key that sent it.
  uint8_t source_index = 0;
  PacketOrigin origin;
  int64_t time_ns = 0;

  static CandidateSegment copy_packet(const DecodedPacket& packet, uint8_t source_index, const PacketOrigin& origin,
                                      int64_t time_ns);

  /// The result points into `bytes`.
  DecodedPacket decode_segment() const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(bytes, size, vlan_ids[0], vlan_ids[1], tunnel_id, tunnel_type, ip_version, has_tunnel_entropy, source_index,
            origin, time_ns);
  }
};

/// The state that a flow needs only at times.
struct FlowExtension {
  std::vector<CandidateSegment> candidates;
  /// One direction's segments of the next connection. They wait while the other direction, which may lag in the
  /// capture, can still have packets of the current one.
  std::vector<CandidateSegment> early_segments;
  /// All segments from one on that may start a parallel connection; see parallel_connection.h.
  std::vector<CandidateSegment> held_segments;
  /// A direction's payload, while it is longer than its hash's partial block and shorter than the entropy sample.
  std::array<Bytes, 2> leading_bytes;
  /// The last bytes before a TCP direction's next one, until most of them are acknowledged.
  std::array<Bytes, 2> unacknowledged_bytes;
  std::optional<LargeSizes> large_sizes;
  /// Of a SYN-ACK, while the capture has no segment of the client.
  std::optional<uint32_t> syn_acknowledgment_number;
  /// The first_sequence_number of a flow that has started as a parallel one.
  std::optional<uint32_t> original_sequence_number;

  /// A function of the contents alone, because eviction depends on it. 0 if it is empty.
  size_t get_state_bytes() const;

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader, uint8_t version);
};

}  // namespace eagerpipe
