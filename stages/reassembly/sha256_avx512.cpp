// SHA-256 of 16 messages, one in each 32-bit element of the AVX-512 registers.
#ifdef __x86_64__

#include <algorithm>
#include <cstring>

#include <immintrin.h>

#include "stages/reassembly/sha256_kernels.h"

#define EAGERPIPE_AVX512_INLINE [[gnu::target("avx512f,avx512bw"), gnu::always_inline]] inline

namespace eagerpipe {
namespace {

constexpr size_t kLaneCount = kMaxSha256LaneCount;
/// A capture is somewhat larger than its payload.
constexpr size_t kPrefetchBytesPerBlock = (kLaneCount + 2) * kSha256BlockBytes;
using Vector [[gnu::vector_size(64)]] = uint32_t;

// Truth tables of three inputs.
constexpr int kXor = 0x96;
constexpr int kChoose = 0xca;
constexpr int kMajority = 0xe8;

template <int kTruthTable>
EAGERPIPE_AVX512_INLINE Vector combine(Vector first, Vector second, Vector third) {
  return reinterpret_cast<Vector>(_mm512_ternarylogic_epi32(reinterpret_cast<__m512i>(first),
                                                            reinterpret_cast<__m512i>(second),
                                                            reinterpret_cast<__m512i>(third), kTruthTable));
}

EAGERPIPE_AVX512_INLINE Vector rotate_right(Vector value, int bits) {
  return value >> bits | value << (32 - bits);
}

/// The compiler may not reassociate this sum. Its own order lengthens a round's dependency chain by half.
EAGERPIPE_AVX512_INLINE Vector add_in_order(Vector first, Vector second) {
  Vector sum = first + second;
  asm("" : "+v"(sum));
  return sum;
}

/// Transposes a matrix of kRowCount rows, or undoes that, by interleaving its two halves kRoundCount times.
template <size_t kRoundCount, size_t kRowCount>
EAGERPIPE_AVX512_INLINE void interleave_rows(Vector (&rows)[kRowCount]) {
#pragma GCC unroll 4
  for (size_t round = 0; round < kRoundCount; ++round) {
    Vector next[kRowCount];
#pragma GCC unroll 8
    for (size_t row = 0; row < kRowCount / 2; ++row) {
      const Vector low = rows[row];
      const Vector high = rows[row + kRowCount / 2];
      next[2 * row] = __builtin_shufflevector(low, high, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      next[2 * row + 1] =
          __builtin_shufflevector(low, high, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (size_t row = 0; row < kRowCount; ++row) {
      rows[row] = next[row];
    }
  }
}

/// `words` has word n of each lane's block in element n. Only lanes in `mask` change their `state`.
EAGERPIPE_AVX512_INLINE void compress_block(Vector (&state)[8], Vector (&words)[16], __mmask16 mask) {
  const uint32_t* constants = kSha256RoundConstants.data();
  asm("" : "+r"(constants));  // Broadcasts from memory, unlike those of immediates, need no vector unit.
  auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
  for (size_t round = 0; round < 64; ++round) {
    Vector& word = words[round % 16];
    const Vector sigma1 = combine<kXor>(rotate_right(e, 6), rotate_right(e, 11), rotate_right(e, 25));
    const Vector sigma0 = combine<kXor>(rotate_right(a, 2), rotate_right(a, 13), rotate_right(a, 22));
    const Vector sum = add_in_order(add_in_order(h, word + constants[round]), combine<kChoose>(e, f, g));
    const Vector next_e = add_in_order(sum, d) + sigma1;
    const Vector next_a = add_in_order(add_in_order(sum, sigma1), combine<kMajority>(a, b, c)) + sigma0;
    h = g, g = f, f = e, e = next_e, d = c, c = b, b = a, a = next_a;
    if (round < 48) {
      const Vector early = words[(round + 1) % 16];
      const Vector late = words[(round + 14) % 16];
      word += combine<kXor>(rotate_right(early, 7), rotate_right(early, 18), early >> 3) + words[(round + 9) % 16] +
              combine<kXor>(rotate_right(late, 17), rotate_right(late, 19), late >> 10);
    }
  }
  const Vector sums[8]{a, b, c, d, e, f, g, h};
#pragma GCC unroll 8
  for (size_t index = 0; index < 8; ++index) {
    const auto value = reinterpret_cast<__m512i>(state[index]);
    state[index] =
        reinterpret_cast<Vector>(_mm512_mask_add_epi32(value, mask, value, reinterpret_cast<__m512i>(sums[index])));
  }
}

}  // namespace

[[gnu::target("avx512f,avx512bw")]] size_t compress_with_avx512(std::span<Sha256Lane> lanes, ByteView upcoming) {
  // A lane that has no block left hashes this one, and its result is masked.
  alignas(64) static constexpr std::array<uint8_t, kSha256BlockBytes> kUnusedBlock{};
  const __m512i byte_swap = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
  std::array<const uint8_t*, kLaneCount> blocks{};
  alignas(64) std::array<uint32_t, kLaneCount> block_counts{};
  Vector state[8]{};
  const auto chaining_values = reinterpret_cast<uint8_t*>(state);
  for (size_t lane = 0; lane < lanes.size(); ++lane) {
    blocks[lane] = lanes[lane].blocks;
    block_counts[lane] = lanes[lane].block_count;
    std::memcpy(chaining_values + lane * sizeof(Sha256Words), lanes[lane].words, sizeof(Sha256Words));
  }
  interleave_rows<4>(state);
  size_t prefetched_bytes = 0;
  for (uint32_t block = 0, end = std::ranges::max(block_counts); block < end; ++block) {
    Vector words[16];
#pragma GCC unroll 16
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const uint8_t* source =
          block < block_counts[lane] ? blocks[lane] + block * kSha256BlockBytes : kUnusedBlock.data();
      __builtin_prefetch(source + kSha256BlockBytes);
      words[lane] = reinterpret_cast<Vector>(_mm512_shuffle_epi8(_mm512_loadu_si512(source), byte_swap));
    }
    if (prefetched_bytes + kPrefetchBytesPerBlock <= upcoming.size()) {
#pragma GCC unroll 32
      for (size_t offset = 0; offset < kPrefetchBytesPerBlock; offset += 64) {
        __builtin_prefetch(&upcoming[prefetched_bytes + offset], 0, 2);
      }
      prefetched_bytes += kPrefetchBytesPerBlock;
    }
    interleave_rows<4>(words);
    compress_block(
        state, words,
        _mm512_cmpgt_epu32_mask(_mm512_load_si512(&block_counts), _mm512_set1_epi32(static_cast<int>(block))));
  }
  interleave_rows<3>(state);
  for (size_t lane = 0; lane < lanes.size(); ++lane) {
    std::memcpy(lanes[lane].words, chaining_values + lane * sizeof(Sha256Words), sizeof(Sha256Words));
  }
  return prefetched_bytes;
}

}  // namespace eagerpipe

#endif
