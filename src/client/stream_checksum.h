// The stream checksum of this project's taps. The low half is the CRC-32 of the whole stream. The high half is the
// CRC-32 of its head, so that a tap can tell new live input from a repetition without reading as much as was accepted.
#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

inline constexpr uint64_t kStreamHeadBytes = 4096;

/// `checksum` covers the first `offset` bytes, and is 0 for none. The result also covers `bytes`.
uint64_t extend_stream_checksum(uint64_t checksum, uint64_t offset, ByteView bytes);

/// Both checksums cover at least kStreamHeadBytes.
inline bool have_equal_heads(uint64_t checksum, uint64_t other_checksum) {
  return checksum >> 32 == other_checksum >> 32;
}

}  // namespace eagerpipe
