#include "archive/host_matcher.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "archive/flow_filter.h"
#include "base/error.h"
#include "stages/packet_parsing/frame_check_sequence.h"
#include "stages/packet_parsing/packet_layers.h"
#include "stages/reassembly/fragment_table.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxFragmentKeyCount = 1U << 20;

}  // namespace

HostMatcher::HostMatcher(const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    const std::optional<AddressRange> range = AddressRange::parse(std::string(absl::StripAsciiWhitespace(host)));
    if (!range) {
      throw Error(ExitCode::kUsage, fmt::format("--host {:?} is not an IP address or a CIDR range", host));
    }
    hosts_.insert(*range);
  }
}

bool HostMatcher::has_host(const DecodedPacket& packet) const {
  const size_t size = packet.ip_version == 4 ? 4 : 16;
  return packet.addresses != nullptr && (packet.ip_version == 4 || packet.ip_version == 6) &&
         (hosts_.includes(AddressRange::from_address({packet.addresses, size})) ||
          hosts_.includes(AddressRange::from_address({packet.addresses + size, size})));
}

bool HostMatcher::has_inner_host(const CapturedPacket& packet) const {
  bool is_match = false;
  visit_innermost_packets(packet, [&](const DecodedPacket& inner) { is_match |= has_host(inner); });
  return is_match;
}

std::optional<bool> HostMatcher::match_headers(const CapturedPacket& packet, DecodedPacket& decoded) const {
  if (hosts_.get_ranges().empty()) {
    return true;
  }
  const DecodeStatus status = decode_captured_packet(packet, decoded);
  const bool is_ip = status != DecodeStatus::kFragment || decoded.fragment_kind != FragmentKind::kWireless;
  if (status != DecodeStatus::kAggregate && is_ip && has_host(decoded)) {
    return true;
  }
  if (decoded.tunnel_type != TunnelType::kNone) {
    DecodedPacket outermost;
    outermost.tunnel_depth = packet_layers::kMaxTunnelDepth;
    if (decode_captured_packet(packet, outermost) == DecodeStatus::kDecoded && has_host(outermost)) {
      return true;
    }
  }
  if (status == DecodeStatus::kFragment) {
    return std::nullopt;
  }
  return status == DecodeStatus::kAggregate && has_inner_host(packet);
}

bool HostMatcher::may_match(const CapturedPacket& packet) const {
  DecodedPacket decoded;
  return match_headers(packet, decoded).value_or(true);
}

bool HostMatcher::matches(const CapturedPacket& packet) {
  DecodedPacket decoded;
  if (const std::optional<bool> is_match = match_headers(packet, decoded)) {
    return *is_match;
  }
  const auto key = std::bit_cast<std::array<uint64_t, 6>>(FragmentTable::make_key(decoded));
  if (decoded.fragment_offset == 0) {
    fragment_keys_.size() < kMaxFragmentKeyCount ? void() : fragment_keys_.clear();
    has_inner_host(packet) ? void(fragment_keys_.insert(key)) : void(fragment_keys_.erase(key));
  }
  return fragment_keys_.contains(key);
}

}  // namespace eagerpipe
