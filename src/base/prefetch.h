#pragma once

#include <cstddef>

namespace eagerpipe {

/// Starts loading `size` bytes at `address`, which may be null. With thousands of streams per shard their state is
/// never in cache, and loads that start together cost about one miss.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < size + kCacheLineBytes - alignof(std::max_align_t); offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace eagerpipe
