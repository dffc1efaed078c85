// Compares the stage's SHA-256 kernels with a 16-lane AVX-512 kernel, which the stage does not use: see
// journal/payload-hashing.md. Needs a processor with AVX-512 and the SHA extensions.
#include <chrono>
#include <vector>

#include <fmt/core.h>
#include <immintrin.h>

#include "base/error.h"
#include "stages/reassembly/sha256_kernels.h"

namespace eagerpipe {
namespace {

constexpr size_t kLaneCount = 16;
using Vector [[gnu::vector_size(64)]] = uint32_t;

#define AVX512_INLINE [[gnu::target("avx512f,avx512bw"), gnu::always_inline]] inline

AVX512_INLINE Vector rotate_right(Vector value, int bits) {
  return value >> bits | value << (32 - bits);
}

/// Four rounds of interleaving transpose a 16 x 16 matrix.
AVX512_INLINE void load_transposed(const Sha256Lane* lanes, size_t offset, Vector* words) {
  const __m512i byte_swap = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
#pragma GCC unroll 16
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    words[lane] =
        reinterpret_cast<Vector>(_mm512_shuffle_epi8(_mm512_loadu_si512(lanes[lane].blocks + offset), byte_swap));
  }
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    Vector next[16];
#pragma GCC unroll 8
    for (size_t row = 0; row < 8; ++row) {
      next[2 * row] =
          __builtin_shufflevector(words[row], words[row + 8], 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      next[2 * row + 1] = __builtin_shufflevector(words[row], words[row + 8], 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13,
                                                  29, 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (size_t row = 0; row < 16; ++row) {
      words[row] = next[row];
    }
  }
}

template <int kTruthTable>
AVX512_INLINE Vector combine(Vector first, Vector second, Vector third) {
  return reinterpret_cast<Vector>(_mm512_ternarylogic_epi32(reinterpret_cast<__m512i>(first),
                                                            reinterpret_cast<__m512i>(second),
                                                            reinterpret_cast<__m512i>(third), kTruthTable));
}

[[gnu::target("avx512f,avx512bw")]] void compress_with_avx512(const Sha256Lane* lanes, size_t block_count) {
  constexpr int kXor = 0x96;
  constexpr int kChoose = 0xca;
  constexpr int kMajority = 0xe8;
  Vector state[8];
  for (size_t index = 0; index < 8 * kLaneCount; ++index) {
    state[index % 8][index / 8] = (*lanes[index / 8].words)[index % 8];
  }
  for (size_t block = 0; block < block_count; ++block) {
    Vector words[16];
    load_transposed(lanes, block * kSha256BlockBytes, words);
    auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
    for (size_t round = 0; round < 64; ++round) {
      Vector& word = words[round % 16];
      if (round >= 16) {
        const Vector early = words[(round + 1) % 16];
        const Vector late = words[(round + 14) % 16];
        word += combine<kXor>(rotate_right(early, 7), rotate_right(early, 18), early >> 3) + words[(round + 9) % 16] +
                combine<kXor>(rotate_right(late, 17), rotate_right(late, 19), late >> 10);
      }
      const Vector first = h + word + kSha256RoundConstants[round] + combine<kChoose>(e, f, g) +
                           combine<kXor>(rotate_right(e, 6), rotate_right(e, 11), rotate_right(e, 25));
      const Vector second =
          combine<kXor>(rotate_right(a, 2), rotate_right(a, 13), rotate_right(a, 22)) + combine<kMajority>(a, b, c);
      h = g, g = f, f = e, e = d + first, d = c, c = b, b = a, a = first + second;
    }
    state[0] += a, state[1] += b, state[2] += c, state[3] += d, state[4] += e, state[5] += f, state[6] += g,
        state[7] += h;
  }
  for (size_t index = 0; index < 8 * kLaneCount; ++index) {
    (*lanes[index / 8].words)[index % 8] = state[index % 8][index / 8];
  }
}

/// Hashes 16 messages, prints the best time of 2,000 runs, and returns the chaining values.
std::vector<Sha256Words> measure_kernel(const char* name, Sha256Kernel kernel, size_t lane_count,
                                        size_t blocks_per_call) {
  constexpr size_t kMessageBytes = 264 * kSha256BlockBytes;
  std::vector<uint8_t> messages(kLaneCount * kMessageBytes);
  for (size_t index = 0; index < messages.size(); ++index) {
    messages[index] = index % 251;
  }
  std::vector<Sha256Words> words(kLaneCount);
  auto best_time = std::chrono::steady_clock::duration::max();
  for (int run = 0; run < 2000; ++run) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t first = 0; first < kLaneCount; first += lane_count) {
      for (size_t offset = 0; offset < kMessageBytes; offset += blocks_per_call * kSha256BlockBytes) {
        std::array<Sha256Lane, kLaneCount> lanes;
        for (size_t lane = 0; lane < lane_count; ++lane) {
          lanes[lane] = {&words[first + lane], &messages[(first + lane) * kMessageBytes + offset]};
        }
        kernel(lanes.data(), blocks_per_call);
      }
    }
    best_time = std::min(best_time, std::chrono::steady_clock::now() - start);
  }
  fmt::print("{:18} {:2} blocks per call: {:.3f} ns/byte\n", name, blocks_per_call,
             1.0 * best_time.count() / messages.size());
  return words;
}

}  // namespace
}  // namespace eagerpipe

int main() {
  using namespace eagerpipe;
  for (const size_t block_count : {1, 22}) {
    const auto expected = measure_kernel("OpenSSL", get_portable_sha256_kernels()[0], 1, block_count);
    EAGERPIPE_CHECK(measure_kernel("SHA-NI, 1 lane", select_sha256_kernels()[0], 1, block_count) == expected);
    EAGERPIPE_CHECK(measure_kernel("SHA-NI, 2 lanes", select_sha256_kernels()[1], 2, block_count) == expected);
    EAGERPIPE_CHECK(measure_kernel("SHA-NI, 4 lanes", select_sha256_kernels()[3], 4, block_count) == expected);
    EAGERPIPE_CHECK(measure_kernel("AVX-512, 16 lanes", compress_with_avx512, 16, block_count) == expected);
  }
}
