// Variable-length integers for compact structures in memory. The readers trust their input.
#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Writes 7 bits per byte, the lowest first.
inline void append_varint(Bytes& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    bytes.push_back(static_cast<uint8_t>(value | 0x80));
  }
  bytes.push_back(static_cast<uint8_t>(value));
}

/// Advances `position` past the value.
inline uint64_t read_varint(const uint8_t*& position) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const uint8_t byte = *position++;
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      return value;
    }
  }
}

/// Takes few bytes if `value` is near `base`, on either side.
inline void append_difference(Bytes& bytes, uint64_t value, uint64_t base) {
  const uint64_t difference = value - base;
  append_varint(bytes, difference << 1 ^ -(difference >> 63));
}

inline uint64_t read_difference(const uint8_t*& position, uint64_t base) {
  const uint64_t code = read_varint(position);
  return base + (code >> 1 ^ -(code & 1));
}

}  // namespace eagerpipe
