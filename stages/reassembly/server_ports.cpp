#include "stages/reassembly/server_ports.h"

#include <algorithm>

namespace eagerpipe {
namespace {

constexpr uint16_t kFirstRegisteredPort = 1024;
constexpr uint16_t kFirstEphemeralPort = 32768;

/// Ports of common services that answer. Syslog is not one, and its senders often use its port.
constexpr auto kServicePorts = std::to_array<uint16_t>({
    7,    13,   19,   21,   22,   23,   25,   37,   49,   53,   67,   69,   80,   88,   110,  111,  123,
    135,  137,  139,  143,  161,  162,  179,  389,  427,  443,  445,  464,  465,  500,  547,  554,  587,
    623,  636,  853,  873,  993,  995,  1194, 1433, 1434, 1521, 1645, 1646, 1701, 1812, 1813, 1900, 2049,
    2123, 3128, 3306, 3389, 3478, 3702, 4500, 5060, 5351, 5353, 5355, 5432, 5683, 6379, 8080, 8443, 11211,
});
static_assert(std::ranges::is_sorted(kServicePorts));

bool is_service_port(uint16_t port) {
  return port <= kServicePorts.back() && std::ranges::binary_search(kServicePorts, port);
}

bool has_group_destination(const DecodedPacket& packet) {
  return packet.ip_version == 4 ? packet.addresses[4] >= 224 : packet.addresses[16] == 0xff;
}

}  // namespace

bool is_from_server(const DecodedPacket& packet) {
  if ((packet.tcp_flags & kSyn) != 0) {
    return (packet.tcp_flags & kAck) != 0;
  }
  const uint16_t source = packet.source_port;
  const uint16_t destination = packet.destination_port;
  if ((packet.protocol != kTcp && packet.protocol != kUdp) || source >= kFirstEphemeralPort ||
      has_group_destination(packet)) {
    return false;
  }
  const bool is_source_system_port = source < kFirstRegisteredPort;
  if (destination >= kFirstEphemeralPort) {
    // A TCP flow without a handshake starts with either side's packet, but a UDP flow mostly with the client's.
    return packet.protocol == kTcp || is_source_system_port || is_service_port(source);
  }
  const bool is_destination_system_port = destination < kFirstRegisteredPort;
  if (is_service_port(destination)) {
    // An old system or a NAT can give a client a registered port.
    return packet.protocol == kTcp && is_service_port(source) && is_source_system_port && !is_destination_system_port;
  }
  if (is_service_port(source)) {
    return packet.protocol == kTcp || is_source_system_port || is_destination_system_port;
  }
  return packet.protocol == kTcp && is_source_system_port && !is_destination_system_port;
}

}  // namespace eagerpipe
