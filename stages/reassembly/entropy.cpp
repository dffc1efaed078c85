#include "stages/reassembly/entropy.h"

#include <algorithm>
#include <array>
#include <bit>

namespace eagerpipe {
namespace {

constexpr int kFractionBits = 20;

/// Returns n * log2(n) in fixed point. Each squaring of the mantissa yields one bit of the logarithm.
constexpr uint32_t compute_n_log_n(uint32_t n) {
  if (n == 0) {
    return 0;
  }
  uint32_t logarithm = std::bit_width(n) - 1;
  uint64_t mantissa = uint64_t{n} << (30 - logarithm);
  for (int bit = 0; bit < kFractionBits; ++bit) {
    mantissa = mantissa * mantissa >> 30;
    const auto carry = static_cast<uint32_t>(mantissa >> 31);
    mantissa >>= carry;
    logarithm = logarithm << 1 | carry;
  }
  return n * logarithm;
}

/// Element n is what raising a count from n to n + 1 adds to the sum of n * log2(n).
constexpr auto kIncrements = [] {
  std::array<uint32_t, kEntropySampleBytes> increments{};
  for (uint32_t n = 0; n < kEntropySampleBytes; ++n) {
    increments[n] = compute_n_log_n(n + 1) - compute_n_log_n(n);
  }
  return increments;
}();

}  // namespace

uint16_t compute_entropy_millibits(ByteView bytes) {
  const size_t size = std::min(bytes.size(), kEntropySampleBytes);
  std::array<uint8_t, 256> counts{};
  // size * entropy = size * log2(size) - the sum of count * log2(count).
  uint32_t scaled_entropy = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < size; ++index) {
    scaled_entropy += kIncrements[index] - kIncrements[counts[bytes[index]]++];
  }
  return static_cast<uint16_t>((uint64_t{scaled_entropy} * 1000 / size + (1U << (kFractionBits - 1))) >> kFractionBits);
}

}  // namespace eagerpipe
