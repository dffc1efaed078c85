// Decimal formatting of eight digits at a time, in one little-endian word.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

namespace eagerpipe {

/// Added to a word of digits, it gives their characters.
inline constexpr uint64_t kZeroCharacters = 0x3030303030303030;

/// Returns the 8 decimal digits of `value` < 10^8 as bytes from 0 to 9, the most significant one in the low byte.
inline uint64_t split_decimal_digits(uint32_t value) {
  // Each step halves every field. The multiplications divide by 100 and by 10, exactly for such small fields.
  const uint64_t halves = value / 10'000 | uint64_t{value % 10'000} << 32;
  const uint64_t hundreds = (halves * 10'486 >> 20) & 0x0000007f0000007f;
  const uint64_t pairs = hundreds | (halves - 100 * hundreds) << 16;
  const uint64_t tens = (pairs * 103 >> 10) & 0x000f000f000f000f;
  return tens | (pairs - 10 * tens) << 8;
}

/// Writes `value` and returns its end. `output` has 20 bytes, of which those after the end may change too.
inline char* format_integer(uint64_t value, char* output) {
  constexpr uint32_t kWordBase = 100'000'000;
  if (value < 10) {
    *output = static_cast<char>('0' + value);
    return output + 1;
  }
  const uint64_t digits = split_decimal_digits(value % kWordBase);
  size_t leading_zero_count = 0;
  if (value >= kWordBase) {
    output = format_integer(value / kWordBase, output);
  } else {
    leading_zero_count = std::countr_zero(digits) / 8;
  }
  const uint64_t characters = (digits | kZeroCharacters) >> 8 * leading_zero_count;
  std::memcpy(output, &characters, sizeof characters);
  return output + sizeof characters - leading_zero_count;
}

}  // namespace eagerpipe
