#pragma once

#include <algorithm>
#include <cstring>

#include "base/buffer_pool.h"
#include "base/hash.h"

namespace eagerpipe {

/// Returns the bytes at `offset` of the pseudo-random payload that `seed` names.
inline Bytes generate_payload(uint64_t seed, size_t offset, size_t size) {
  std::vector<uint64_t> words(size / 8 + 2);
  for (size_t i = 0; i < words.size(); ++i) {
    words[i] = mix_bits((seed << 32) + offset / 8 + i);
  }
  const uint8_t* start = reinterpret_cast<const uint8_t*>(words.data()) + offset % 8;
  return {start, start + size};
}

inline bool is_payload(const Slice& data, uint64_t seed, size_t offset) {
  return std::ranges::equal(data.get_bytes(), generate_payload(seed, offset, data.size()));
}

}  // namespace eagerpipe
