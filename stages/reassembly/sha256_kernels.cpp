#include "stages/reassembly/sha256_kernels.h"

#include <algorithm>
#include <cstring>

// Only the deprecated interface exposes the chaining state, which snapshots need.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

namespace eagerpipe {
namespace {

size_t compress_with_openssl(std::span<Sha256Lane> lanes, ByteView /*upcoming*/) {
  const Sha256Lane& lane = lanes.front();
  SHA256_CTX context{};
  std::memcpy(context.h, lane.words, sizeof context.h);
  SHA256_Update(&context, lane.blocks, lane.block_count * kSha256BlockBytes);
  std::memcpy(lane.words, context.h, sizeof context.h);
  return 0;
}

#ifdef __x86_64__

__m128i load_vector(const void* source) {
  return _mm_loadu_si128(static_cast<const __m128i*>(source));
}

/// One message's registers, in the layout of the SHA extensions.
struct ShaNiLane {
  __m128i abef;
  __m128i cdgh;
  __m128i schedule[4];

  [[gnu::target("sha,sse4.1"), gnu::always_inline]] void load(const Sha256Words& words) {
    const __m128i cdab = _mm_shuffle_epi32(load_vector(words.data()), 0xb1);
    const __m128i efgh = _mm_shuffle_epi32(load_vector(&words[4]), 0x1b);
    abef = _mm_alignr_epi8(cdab, efgh, 8);
    cdgh = _mm_blend_epi16(efgh, cdab, 0xf0);
  }

  [[gnu::target("sha,sse4.1"), gnu::always_inline]] void store(Sha256Words& words) const {
    const __m128i feba = _mm_shuffle_epi32(abef, 0x1b);
    const __m128i dchg = _mm_shuffle_epi32(cdgh, 0xb1);
    _mm_storeu_si128(reinterpret_cast<__m128i*>(words.data()), _mm_blend_epi16(feba, dchg, 0xf0));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(&words[4]), _mm_alignr_epi8(dchg, feba, 8));
  }

  /// Runs rounds 4 * step to 4 * step + 3 of `block`.
  [[gnu::target("sha,sse4.1"), gnu::always_inline]] void run_four_rounds(size_t step, const uint8_t* block) {
    __m128i& words = schedule[step % 4];
    if (step < 4) {
      words = _mm_shuffle_epi8(load_vector(block + 16 * step), _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203));
    } else {
      const __m128i previous = schedule[(step + 3) % 4];
      const __m128i partial = _mm_add_epi32(_mm_sha256msg1_epu32(words, schedule[(step + 1) % 4]),
                                            _mm_alignr_epi8(previous, schedule[(step + 2) % 4], 4));
      words = _mm_sha256msg2_epu32(partial, previous);
    }
    const __m128i sums = _mm_add_epi32(words, load_vector(&kSha256RoundConstants[4 * step]));
    cdgh = _mm_sha256rnds2_epu32(cdgh, abef, sums);
    abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(sums, 0x0e));
  }
};

/// One message's rounds form a dependency chain that leaves the SHA unit idle half of the time; others fill it.
template <size_t kLaneCount>
[[gnu::target("sha,sse4.1")]] void compress_interleaved(const Sha256Lane* lanes, size_t block_count) {
  std::array<ShaNiLane, kLaneCount> registers;
#pragma GCC unroll 4
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    registers[lane].load(*lanes[lane].words);
  }
  for (size_t offset = 0; offset < block_count * kSha256BlockBytes; offset += kSha256BlockBytes) {
    const auto before = registers;
#pragma GCC unroll 16
    for (size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        registers[lane].run_four_rounds(step, lanes[lane].blocks + offset);
      }
    }
#pragma GCC unroll 4
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      registers[lane].abef = _mm_add_epi32(registers[lane].abef, before[lane].abef);
      registers[lane].cdgh = _mm_add_epi32(registers[lane].cdgh, before[lane].cdgh);
    }
  }
#pragma GCC unroll 4
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    registers[lane].store(*lanes[lane].words);
  }
}

constexpr std::array kInterleavedKernels{compress_interleaved<1>, compress_interleaved<2>, compress_interleaved<3>,
                                         compress_interleaved<4>};

/// Runs all lanes until the shortest ends, then the others.
size_t compress_with_sha_ni(std::span<Sha256Lane> lanes, ByteView /*upcoming*/) {
  while (!lanes.empty()) {
    Sha256Lane& shortest = *std::ranges::min_element(lanes, {}, &Sha256Lane::block_count);
    if (const size_t block_count = shortest.block_count; block_count > 0) {
      kInterleavedKernels[lanes.size() - 1](lanes.data(), block_count);
      for (Sha256Lane& lane : lanes) {
        lane.blocks += block_count * kSha256BlockBytes;
        lane.block_count -= block_count;
      }
    }
    shortest = lanes.back();
    lanes = lanes.first(lanes.size() - 1);
  }
  return 0;
}

bool has_sha_extensions() {
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ebx & bit_SHA) != 0;
}

#endif

}  // namespace

std::vector<Sha256Kernel> select_sha256_kernels() {
  std::vector<Sha256Kernel> kernels;
#ifdef __x86_64__
  const bool has_sha_ni = has_sha_extensions();
  if (__builtin_cpu_supports("avx512bw")) {
    kernels.push_back({"AVX-512", has_sha_ni ? 10U : 3U, kMaxSha256LaneCount, compress_with_avx512});
  }
  if (has_sha_ni) {
    kernels.push_back({"SHA-NI", 1, kInterleavedKernels.size(), compress_with_sha_ni});
  }
#endif
  kernels.push_back({"OpenSSL", 1, 1, compress_with_openssl});
  return kernels;
}

}  // namespace eagerpipe
