#pragma once

#include "traffic/flow.h"

namespace eagerpipe::traffic {

inline constexpr size_t kMinFrameBytes = 60;
inline constexpr size_t kMaxFrameBytes = 1514;
/// Ethernet, IPv4 and UDP.
inline constexpr size_t kDatagramHeaderBytes = 42;

/// Writes `packet` as an Ethernet frame and returns its length. Checksums are 0, as with checksum offload.
size_t write_frame(uint8_t* destination, const Flow& flow, const Packet& packet, uint32_t time_ms);

}  // namespace eagerpipe::traffic
