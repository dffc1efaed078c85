// The stream checksum of this project's taps. The low half is the CRC-32 of the whole stream. The high half is the
// CRC-32 of its head, so that a tap can tell new live input from a repetition without reading as much as was accepted.
#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

inline constexpr uint64_t kStreamHeadBytes = 4096;

/// `checksum` covers the first `offset` bytes, and is 0 for none. The result also covers `bytes`.
uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes);

/// The CRC-32 of a range of a stream.
struct StreamRangeCrc {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint32_t crc = 0;
};

/// As above, but it does not read the `known` range if that is within `bytes` and after the head.
uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes, const StreamRangeCrc& known);

/// Both checksums cover at least kStreamHeadBytes.
inline bool have_equal_heads(uint64_t checksum, uint64_t other_checksum) {
  return checksum >> 32 == other_checksum >> 32;
}

}  // namespace eagerpipe
