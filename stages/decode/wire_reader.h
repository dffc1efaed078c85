#pragma once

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

}  // namespace eagerpipe
