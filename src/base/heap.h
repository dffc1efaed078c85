#pragma once

#include <cstddef>
#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Writes and frees `size` bytes of this thread's heap, so that later allocations cause no page faults. It relies on an
/// allocator that keeps freed pages; see cmake/allocator_options.cpp.
inline void preallocate_heap(size_t size) {
  constexpr size_t kBlockBytes = 1U << 20;
  const std::vector<Bytes> blocks(size / kBlockBytes, Bytes(kBlockBytes));
}

}  // namespace eagerpipe
