#include "stages/packet_parsing/pcap_header_search.h"

#include <algorithm>
#include <bit>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "stages/packet_parsing/capture_framer.h"

namespace eagerpipe {
namespace {

/// Whether one of the 16 positions from `bytes` has the bytes that all magic numbers share. Reads 19 bytes.
bool may_have_magic_number(const uint8_t* bytes) {
  using Vector [[gnu::vector_size(16)]] = uint8_t;
  const auto load_vector = [&](size_t index) { return load_native<Vector>(bytes + index); };
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(((load_vector(0) == 0xa1) & (load_vector(1) == 0xb2)) |
                                                            ((load_vector(3) == 0xa1) & (load_vector(2) == 0xb2)));
  return (words[0] | words[1]) != 0;
}

#ifdef __x86_64__
[[gnu::target("avx512bw,bmi2")]] size_t skip_with_avx512(ByteView bytes) {
  const __m512i first_byte = _mm512_set1_epi8(static_cast<char>(0xa1));
  const __m512i second_byte = _mm512_set1_epi8(static_cast<char>(0xb2));
  // Blocks overlap by one byte, so each pair is within one.
  for (size_t index = 0; index < bytes.size(); index += 63) {
    const __m512i block =
        _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, std::min<size_t>(bytes.size() - index, 64)), &bytes[index]);
    const uint64_t first_mask = _mm512_cmpeq_epi8_mask(block, first_byte);
    const uint64_t second_mask = _mm512_cmpeq_epi8_mask(block, second_byte);
    if ((((first_mask >> 1) & second_mask) | ((second_mask >> 1) & first_mask)) != 0) [[unlikely]] {
      return index;
    }
  }
  return bytes.size();
}

[[gnu::target("avx2")]] size_t skip_with_avx2(ByteView bytes) {
  size_t index = 0;
  for (; index + 33 <= bytes.size(); index += 32) {
    const __m256i first = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[index]));
    const __m256i second = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&bytes[index + 1]));
    const __m256i has_minimum =
        _mm256_cmpeq_epi8(_mm256_min_epu8(first, second), _mm256_set1_epi8(static_cast<char>(0xa1)));
    const __m256i has_maximum =
        _mm256_cmpeq_epi8(_mm256_max_epu8(first, second), _mm256_set1_epi8(static_cast<char>(0xb2)));
    if (_mm256_testz_si256(has_minimum, has_maximum) == 0) [[unlikely]] {
      break;
    }
  }
  return index;
}
#endif

/// Returns an index before which `bytes` have no adjacent 0xa1 and 0xb2, in either order. It may be too low.
size_t skip_to_magic_pair(ByteView bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw")) {
    return skip_with_avx512(bytes);
  }
  if (__builtin_cpu_supports("avx2")) {
    return skip_with_avx2(bytes);
  }
#endif
  return 0;
}

}  // namespace

size_t find_pcap_header(ByteView record) {
  // A magic number in place of the last bytes of a length can leave that length valid.
  constexpr size_t kTimestampBytes = 8;
  const auto has_space = [&](size_t index) { return index + CaptureFramer::kPcapFileHeaderBytes <= record.size(); };
  // A big-endian magic number starts with the pair, and a little-endian one two bytes before it.
  const size_t skipped_bytes = (std::max<size_t>(skip_to_magic_pair(record.subspan(kTimestampBytes)), 2) - 2) / 16 * 16;
  for (size_t start = kTimestampBytes + skipped_bytes; has_space(start); start += 16) {
    if (may_have_magic_number(&record[start])) [[unlikely]] {
      for (size_t index = start; index < start + 16 && has_space(index); ++index) {
        if (CaptureFramer::is_file_header(&record[index])) {
          return index;
        }
      }
    }
  }
  return record.size();
}

}  // namespace eagerpipe
