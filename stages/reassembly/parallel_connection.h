// A capture of both sides of a firewall that randomizes TCP sequence numbers has each connection twice, with equal
// endpoints and different numbers. The second copy must become a flow of its own. Its first segments look like a loss,
// strays or reused ports, so they are held until later ones show whether both sets of numbers are in use at once.
#pragma once

#include "stages/reassembly/flow.h"

namespace eagerpipe {

/// Above the latency of a firewall, and below the shortest retransmission timeout.
inline constexpr int64_t kMaxCopyDelayNs = 150'000'000;

/// Whether the numbers of the TCP segment `packet` contradict `flow` at a time when that is in use.
bool may_start_parallel_connection(const Flow& flow, Direction direction, const DecodedPacket& packet, int64_t time_ns);

/// Whether the held segments of `flow` show that the first one belongs to a parallel connection. Only evidence that
/// involves the last one is considered.
bool has_parallel_connection(const Flow& flow);

/// How far the numbers of `packet`, from endpoint `source_index`, are from those of the first held segment of `flow`.
uint64_t get_held_distance(const Flow& flow, uint8_t source_index, const DecodedPacket& packet);

/// The first_sequence_number with which `flow` has started. Without a SYN, its first segment had `direction`.
uint32_t get_original_sequence_number(const Flow& flow, Direction direction);

}  // namespace eagerpipe
