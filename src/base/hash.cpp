#include "base/hash.h"

#include <array>
#include <cstring>

#include <isa-l/crc.h>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace eagerpipe {
namespace {

// A CRC is a polynomial over GF(2) modulo the generator. Bit 31 is the coefficient of x^0.
constexpr uint32_t kGenerator = 0x82f63b78;
constexpr uint32_t kOne = 1U << 31;
constexpr uint32_t kX = kOne >> 1;
constexpr uint32_t kInverseOfX = kGenerator << 1 | 1;

constexpr uint32_t multiply_portably(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= (left & kOne) != 0 ? right : 0;
    right = right >> 1 ^ ((right & 1) != 0 ? kGenerator : 0);
  }
  return product;
}
static_assert(multiply_portably(kX, kInverseOfX) == kOne);

/// Element [i][digit] is a base to the power of the bits in `digit` * 256^i bytes.
using PowerTable = std::array<std::array<uint32_t, 256>, sizeof(size_t)>;

constexpr PowerTable create_power_table(uint32_t base) {
  for (int i = 0; i < 3; ++i) {
    base = multiply_portably(base, base);
  }
  PowerTable table{};
  for (auto& powers : table) {
    uint32_t power = kOne;
    for (uint32_t& element : powers) {
      element = power;
      power = multiply_portably(power, base);
    }
    base = power;
  }
  return table;
}

constexpr PowerTable kAppendPowers = create_power_table(kX);
constexpr PowerTable kRemovePowers = create_power_table(kInverseOfX);

#if defined(__x86_64__)
__attribute__((target("pclmul,sse4.2"))) uint32_t multiply_in_hardware(uint32_t left, uint32_t right) {
  const __m128i wide = _mm_clmulepi64_si128(_mm_cvtsi64_si128(left), _mm_cvtsi64_si128(right), 0);
  const uint64_t product = static_cast<uint64_t>(_mm_cvtsi128_si64(wide)) << 1;
  return _mm_crc32_u32(0, static_cast<uint32_t>(product)) ^ static_cast<uint32_t>(product >> 32);
}

/// ISA-L takes at least 22 ns per call, which is five times as long as this takes for a record header.
constexpr size_t kMaxShortBytes = 128;

__attribute__((target("sse4.2"))) uint32_t extend_short_crc(uint64_t state, ByteView bytes) {
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    state = _mm_crc32_u64(state, word);
  }
  for (const uint8_t byte : bytes) {
    state = _mm_crc32_u8(state, byte);
  }
  return state;
}
#endif

uint32_t multiply(uint32_t left, uint32_t right) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) {
    return multiply_in_hardware(left, right);
  }
#endif
  return multiply_portably(left, right);
}

uint32_t shift_crc(uint32_t crc, size_t byte_count, const PowerTable& table) {
  for (size_t i = 0; byte_count != 0 && crc != 0; ++i, byte_count >>= 8) {
    crc = multiply(crc, table[i][byte_count & 0xff]);
  }
  return crc;
}

}  // namespace

uint32_t compute_crc32c(ByteView bytes, uint32_t crc) {
#if defined(__x86_64__)
  if (bytes.size() <= kMaxShortBytes && __builtin_cpu_supports("sse4.2")) {
    return ~extend_short_crc(~crc, bytes);
  }
#endif
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~crc);
}

uint32_t combine_crc32c(uint32_t prefix_crc, uint32_t suffix_crc, size_t suffix_size) {
  return shift_crc(prefix_crc, suffix_size, kAppendPowers) ^ suffix_crc;
}

uint32_t remove_crc32c_suffix(uint32_t crc, uint32_t suffix_crc, size_t suffix_size) {
  return shift_crc(crc ^ suffix_crc, suffix_size, kRemovePowers);
}

}  // namespace eagerpipe
