#pragma once

#include <cstdint>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// CRC-32C (Castagnoli). Pass the previous result as `crc` to continue a checksum.
uint32_t compute_crc32c(ByteView bytes, uint32_t crc = 0);

/// Given two of the CRC-32Cs of a prefix, a suffix and their concatenation, these derive the third without the bytes.
uint32_t combine_crc32c(uint32_t prefix_crc, uint32_t suffix_crc, size_t suffix_size);
uint32_t remove_crc32c_suffix(uint32_t crc, uint32_t suffix_crc, size_t suffix_size);
inline uint32_t remove_crc32c_prefix(uint32_t crc, uint32_t prefix_crc, size_t suffix_size) {
  return crc ^ combine_crc32c(prefix_crc, 0, suffix_size);
}

/// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// Hashes two numbers to the open interval (0, 1), for rendezvous hashing.
constexpr double hash_to_unit_interval(uint64_t key, uint64_t candidate) {
  return (static_cast<double>(mix_bits(key ^ mix_bits(candidate + 1)) >> 12) + 0.5) * 0x1p-52;
}

}  // namespace eagerpipe
