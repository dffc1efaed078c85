#pragma once

#include <algorithm>

#include "base/prefetch.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Call it after each record of `record_bytes`, with the `input` after that. A scan finds each header only through the
/// previous one, so it would wait for every line that another core has written.
inline void prefetch_input(ByteView input, size_t record_bytes) {
  constexpr size_t kDistanceBytes = 4096;
  const size_t size = std::min(record_bytes, kDistanceBytes / 2);
  if (input.size() >= kDistanceBytes) {
    prefetch_bytes(input.data() + kDistanceBytes - size, size);
  }
}

}  // namespace eagerpipe
