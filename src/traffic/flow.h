// A generated flow is a sequence of steps of a few packets. Both are pure functions of the flow's identifier, so the
// generator keeps no state per flow.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/hash.h"

namespace eagerpipe::traffic {

enum class Application : uint8_t {
  // Sessions, of many steps.
  kTls,
  kHttp,
  kSsh,
  kQuic,
  kMedia,
  // Transactions, of one step.
  kDns,
  kNtp,
  kPing,
  kRefusedSyn,
  kUnansweredSyn,
};

struct Flow {
  uint64_t id = 0;
  uint32_t step_count = 1;
  uint32_t client_index = 0;
  /// Selects the server's name and address. Low values are the most frequent.
  uint32_t server_index = 0;
  uint16_t client_port = 0;
  uint16_t server_port = 0;
  /// Lengths of the first message in each direction, such as a ClientHello and the server's flight.
  uint16_t request_bytes = 0;
  uint16_t response_bytes = 0;
  /// A bulk step has `burst_length` packets with this payload, and an acknowledgment after every `ack_interval`.
  uint16_t segment_bytes = 0;
  uint8_t burst_length = 1;
  uint8_t ack_interval = 2;
  Application application = Application::kMedia;
  bool is_ipv6 = false;
  bool is_upload = false;

  bool is_tcp() const { return application <= Application::kSsh || application >= Application::kRefusedSyn; }
  /// Independent random bits for each `purpose`.
  uint64_t hash(uint64_t purpose) const { return mix_bits(id + purpose * 0x9e3779b97f4a7c15); }
  /// Payload of all bulk steps of a TCP session.
  uint32_t get_bulk_bytes() const;
};

enum class Content : uint8_t {
  kNone,
  /// Part of the first message in the packet's direction.
  kFirstMessage,
  /// The rest of the cryptographic handshake.
  kHandshake,
  kBulk,
};

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpPsh = 0x08;
inline constexpr uint8_t kTcpAck = 0x10;

struct Packet {
  /// Relative to the initial sequence numbers. In UDP flows, `sequence` numbers the packets.
  uint32_t sequence;
  uint32_t acknowledgment;
  uint16_t payload_bytes;
  /// The payload's position in its message, and the length of that message.
  uint16_t message_offset;
  uint16_t message_bytes;
  Content content;
  uint8_t tcp_flags;
  bool is_from_server;
  bool is_disordered;
};

struct Step {
  std::array<Packet, 18> packets;
  size_t packet_count = 0;
};

inline constexpr uint32_t kMinSessionStepCount = 6;
inline constexpr uint8_t kMaxBurstLength = 8;

/// Clients are drawn from `client_count` hosts.
Flow make_transaction(uint64_t id, Application application, uint32_t client_count);
Flow make_session(uint64_t id, uint32_t step_count, uint8_t burst_length, uint32_t client_count);
/// An IPv4 media flow with one packet of `payload_bytes` per step.
Flow make_datagram_flow(uint64_t id, uint16_t payload_bytes, uint32_t client_count);

void build_step(const Flow& flow, uint32_t step_index, Step& step);

}  // namespace eagerpipe::traffic
