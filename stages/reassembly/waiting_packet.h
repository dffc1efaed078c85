#pragma once

#include <absl/container/inlined_vector.h>

#include "eagerpipe/serialization.h"
#include "stages/packet_parsing/flow_key.h"

namespace eagerpipe {

/// A copy of a decoded packet whose flow has not started yet.
struct WaitingPacket {
  WaitingPacket() = default;
  WaitingPacket(const DecodedPacket& packet, const PacketOrigin& origin, int64_t time_ns);

  /// The result points into this object.
  DecodedPacket get_packet() const;
  /// A function of the contents alone, because the time that packets wait depends on it.
  size_t get_state_bytes() const { return kFixedBytes + (bytes_.size() > kInlineBytes ? bytes_.size() : 0); }

  void save(ByteWriter& writer) const;
  void load(ByteReader& reader);

  static constexpr size_t kFixedBytes = 192;

  PacketOrigin origin;
  int64_t time_ns = 0;

 private:
  /// A SYN over IPv4 with the usual options fits.
  static constexpr size_t kInlineBytes = 56;

  /// Its pointers are not valid.
  DecodedPacket packet_;
  uint32_t tcp_header_bytes_ = 0;
  /// The end of the IP header, from the IPv4 identification on, the TCP header if any, and the captured payload.
  absl::InlinedVector<uint8_t, kInlineBytes> bytes_;
};

}  // namespace eagerpipe
