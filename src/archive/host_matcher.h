#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "stages/classification/address_set.h"
#include "stages/packet_parsing/capture_parser.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {

/// Selects the packets whose innermost or outermost IP header has one of some addresses; without any, all packets.
class HostMatcher {
 public:
  /// Throws Error (kUsage) unless each of `hosts` is an address or a CIDR range.
  explicit HostMatcher(const std::vector<std::string>& hosts);

  /// Needs a stream's packets in order, because a later fragment of a tunnel's datagram follows its first.
  bool matches(const CapturedPacket& packet);
  /// If this is false, `matches` is too, and need not see the packet.
  bool may_match(const CapturedPacket& packet) const;

 private:
  bool has_host(const DecodedPacket& packet) const;
  bool has_inner_host(const CapturedPacket& packet) const;
  /// Returns nothing for a fragment whose own headers do not match.
  std::optional<bool> match_headers(const CapturedPacket& packet, DecodedPacket& decoded) const;

  AddressSet hosts_;
  /// The tunnel datagrams whose first fragment has a host.
  absl::flat_hash_set<std::array<uint64_t, 6>> fragment_keys_;
};

}  // namespace eagerpipe
