// The SHA-256 compression function over one or several independent messages at once.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

inline constexpr size_t kSha256BlockBytes = 64;

alignas(64) inline constexpr std::array<uint32_t, 64> kSha256RoundConstants{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

using Sha256Words = std::array<uint32_t, 8>;

/// Consecutive blocks of one message, and its chaining value.
struct Sha256Lane {
  Sha256Words* words = nullptr;
  const uint8_t* blocks = nullptr;
  size_t block_count = 0;
};

inline constexpr size_t kMaxSha256LaneCount = 16;

/// Every kernel gives the same result.
struct Sha256Kernel {
  const char* name = nullptr;
  /// With fewer messages than this, a narrower kernel is faster.
  size_t min_lane_count = 1;
  size_t max_lane_count = 1;
  /// Compresses the blocks of 1 to max_lane_count lanes, and may overwrite `lanes`. Meanwhile it may prefetch a
  /// prefix of `upcoming`, whose size it returns.
  size_t (*compress)(std::span<Sha256Lane> lanes, ByteView upcoming) = nullptr;
};

/// The kernels that this processor can run, in order of preference. The last one is portable.
std::vector<Sha256Kernel> select_sha256_kernels();

#ifdef __x86_64__
/// Needs AVX-512F and AVX-512BW.
[[gnu::target("avx512f,avx512bw")]] size_t compress_with_avx512(std::span<Sha256Lane> lanes, ByteView upcoming);
#endif

}  // namespace eagerpipe
