#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

#include "eagerpipe/bytes.h"

namespace eagerpipe::traffic {

/// Writes fields in network byte order to memory that the caller knows to be large enough.
class WireWriter {
 public:
  explicit WireWriter(uint8_t* destination) : position_(destination) {}

  uint8_t* get_position() const { return position_; }
  /// Returns the next `size` bytes for the caller to fill.
  MutableByteView skip(size_t size) {
    position_ += size;
    return {position_ - size, size};
  }

  void write_u8(uint8_t value) { *position_++ = value; }
  void write_u16(uint16_t value) { write_native(__builtin_bswap16(value)); }
  void write_u32(uint32_t value) { write_native(__builtin_bswap32(value)); }
  void write_u64(uint64_t value) { write_native(__builtin_bswap64(value)); }
  void write_bytes(ByteView bytes) { std::memcpy(skip(bytes.size()).data(), bytes.data(), bytes.size()); }
  void write_text(std::string_view text) { write_bytes(to_bytes(text)); }
  void write_zeros(size_t size) { std::memset(skip(size).data(), 0, size); }

  template <class Value>
  void write_native(Value value) {
    std::memcpy(position_, &value, sizeof value);
    position_ += sizeof value;
  }

  /// Writes a 16-bit length and then what `write_body` writes.
  template <class Function>
  void write_with_length(const Function& write_body) {
    WireWriter length_field(skip(2).data());
    const uint8_t* const start = position_;
    write_body();
    length_field.write_u16(position_ - start);
  }

 private:
  uint8_t* position_;
};

}  // namespace eagerpipe::traffic
