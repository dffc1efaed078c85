#pragma once

#include <cstdint>
#include <cstring>

namespace eagerpipe {

template <class Value>
Value load_native(const uint8_t* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <class Integer>
Integer load_big_endian(const uint8_t* bytes) {
  const auto value = load_native<Integer>(bytes);
  if constexpr (sizeof value == 2) {
    return __builtin_bswap16(value);
  } else if constexpr (sizeof value == 4) {
    return __builtin_bswap32(value);
  } else {
    return __builtin_bswap64(value);
  }
}

inline size_t round_up_to_word(size_t size) {
  return (size + 3) / 4 * 4;
}

}  // namespace eagerpipe
