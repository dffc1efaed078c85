// The ones' complement sum is the same for any word size and byte order (RFC 1071).
#include <cstring>

#include "stages/packet_parsing/byte_order.h"
#include "stages/packet_parsing/packet_decoder.h"

namespace eagerpipe {
namespace {

/// Returns the sum of the little-endian 32-bit words of `bytes`, which are padded with zeros.
[[gnu::always_inline]] inline uint64_t sum_words(ByteView bytes) {
  using Vector [[gnu::vector_size(32)]] = uint64_t;
  Vector wrapped_sums{};
  Vector high_sums{};
  size_t index = 0;
#pragma GCC unroll 4
  for (; index + sizeof(Vector) <= bytes.size(); index += sizeof(Vector)) {
    Vector words;
    std::memcpy(&words, &bytes[index], sizeof words);
    wrapped_sums += words;
    high_sums += words >> 32;
  }
  // Subtracting the high words leaves the exact sum of the low ones, which saves a mask for each vector.
  const Vector sums = wrapped_sums - (high_sums << 32) + high_sums;
  uint64_t sum = sums[0] + sums[1] + sums[2] + sums[3];
  for (; index + 4 <= bytes.size(); index += 4) {
    sum += load_native<uint32_t>(&bytes[index]);
  }
  for (; index < bytes.size(); ++index) {
    sum += uint64_t{bytes[index]} << (index % 4 * 8);
  }
  return sum;
}

[[gnu::always_inline]] inline bool verify_checksum(const DecodedPacket& packet, ByteView segment) {
  const uint64_t pseudo_header_sum = sum_words({packet.addresses, packet.ip_version == 4 ? 8U : 32U}) +
                                     __builtin_bswap32(segment.size() + packet.protocol);
  return (pseudo_header_sum + sum_words(segment)) % 0xffff == 0;
}

#ifdef __x86_64__
[[gnu::target("avx2")]] bool verify_checksum_with_avx2(const DecodedPacket& packet, ByteView segment) {
  return verify_checksum(packet, segment);
}
#endif

}  // namespace

bool has_valid_checksum(const DecodedPacket& packet, ByteView segment) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) {
    return verify_checksum_with_avx2(packet, segment);
  }
#endif
  return verify_checksum(packet, segment);
}

}  // namespace eagerpipe
