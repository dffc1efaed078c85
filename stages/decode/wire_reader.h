#pragma once

#include <algorithm>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Reads big-endian values. A read past the end fails the reader permanently and returns zero or no bytes, so a parser
/// checks once, after a group of reads.
class WireReader {
 public:
  explicit WireReader(ByteView bytes) : remaining_(bytes) {}

  bool is_valid() const { return is_valid_; }
  bool has_remaining() const { return !remaining_.empty(); }
  ByteView get_remaining() const { return remaining_; }

  void fail() {
    is_valid_ = false;
    remaining_ = {};
  }

  ByteView read_bytes(uint64_t size) {
    if (size > remaining_.size()) {
      fail();
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  /// Reads an unsigned integer of `size` <= 4 bytes.
  uint32_t read_integer(size_t size) {
    uint32_t value = 0;
    for (const uint8_t byte : read_bytes(size)) {
      value = value << 8 | byte;
    }
    return value;
  }

  /// Reads a little-endian unsigned integer of `size` <= 8 bytes.
  uint64_t read_little_endian(size_t size) {
    uint64_t value = 0;
    std::ranges::copy(read_bytes(size), reinterpret_cast<uint8_t*>(&value));
    return value;
  }

  /// Reads a length of `length_size` bytes, and then that many bytes.
  ByteView read_vector(size_t length_size) { return read_bytes(read_integer(length_size)); }

  /// Reads a QUIC variable-length integer (RFC 9000, section 16).
  uint64_t read_varint() {
    const uint32_t first = read_integer(1);
    uint64_t value = first & 0x3f;
    for (const uint8_t byte : read_bytes((1U << (first >> 6)) - 1)) {
      value = value << 8 | byte;
    }
    return value;
  }

 private:
  ByteView remaining_;
  bool is_valid_ = true;
};

/// Returns the part of `bytes` from `offset` on, with at most `size` bytes. Any values are safe.
inline ByteView get_range(ByteView bytes, uint64_t offset, uint64_t size = UINT64_MAX) {
  bytes = bytes.subspan(std::min<uint64_t>(offset, bytes.size()));
  return bytes.first(std::min<uint64_t>(size, bytes.size()));
}

/// Returns the little-endian integer of `size` <= 8 bytes at `offset`, or 0 if `bytes` end before it does.
inline uint64_t get_little_endian(ByteView bytes, uint64_t offset, size_t size) {
  return WireReader(get_range(bytes, offset)).read_little_endian(size);
}

}  // namespace eagerpipe
