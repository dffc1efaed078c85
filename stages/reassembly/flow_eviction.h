// Decides which flows end first at the state limit. A flood of short flows must not split established connections.
#pragma once

#include <tuple>

#include "stages/reassembly/flow.h"

namespace eagerpipe {

/// How much an early end of a flow costs.
enum class EvictionCost : uint8_t {
  /// It is closed, a DNS lookup or unanswered, so it probably has no further packet.
  kFinished,
  /// It has had a handshake or a short exchange.
  kBrief,
  kEstablished,
};

/// The lowest one is evicted first: the cost, the clock at the last packet, and the serial number.
using EvictionRank = std::tuple<EvictionCost, uint64_t, uint64_t>;

inline EvictionCost get_eviction_cost(const Flow& flow) {
  constexpr uint64_t kMaxBriefPacketCount = 8;
  constexpr uint16_t kDnsPort = 53;
  const auto& [client, server] = flow.counters.directions;
  const uint64_t packet_count = client.packet_count + server.packet_count;
  if (flow.key.get_protocol() == kTcp) {
    const bool is_attempt = (client.tcp_flags & kAck) == 0 && server.payload_bytes == 0;
    if (packet_count <= 1 || is_attempt || flow.is_closed()) {
      return EvictionCost::kFinished;
    }
    return flow.get_next_offset(kToServer) + flow.get_next_offset(kToClient) > 0 || packet_count > kMaxBriefPacketCount
               ? EvictionCost::kEstablished
               : EvictionCost::kBrief;
  }
  if (packet_count > kMaxBriefPacketCount) {
    return EvictionCost::kEstablished;
  }
  const bool is_lookup = flow.key.get_port(flow.client_index ^ 1) == kDnsPort;
  return is_lookup || client.packet_count == 0 || server.packet_count == 0 ? EvictionCost::kFinished
                                                                           : EvictionCost::kBrief;
}

/// A flow that `is_among_newest` has some seconds for its reply, even if the others are all established.
inline EvictionRank get_eviction_rank(const Flow& flow, uint64_t clock_ns, bool is_among_newest) {
  constexpr uint64_t kMaxReplyDelayNs = 5 * kSecondNs;
  const bool may_be_connecting = is_among_newest && clock_ns - flow.last_packet_clock_ns < kMaxReplyDelayNs;
  return {may_be_connecting ? EvictionCost::kEstablished : get_eviction_cost(flow), flow.last_packet_clock_ns,
          flow.serial_number};
}

/// Prefetches the cache lines that get_eviction_rank reads.
[[gnu::always_inline]] inline void prefetch_eviction_rank(const Flow& flow) {
#pragma GCC unroll 8
  for (size_t offset = offsetof(FlowKey, transport); offset < offsetof(FlowFields, networks); offset += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&flow) + offset);
  }
}

}  // namespace eagerpipe
