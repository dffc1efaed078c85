// With thousands of streams per shard, their state is never in the cache. A miss takes about 160 ns, but misses that
// start together cost little more than one. So events are handled in groups, and the state of a whole group is loaded
// first, one level of pointers at a time. See journal/chunk-cost.md.
//
// A method `prefetch...(size_t depth)` has no effect but on the cache. At depth 0 it starts loading what its object
// points to, at depth 1 what those objects point to, and so on.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace eagerpipe {

/// The state of this many events fits in the first-level cache.
inline constexpr size_t kPrefetchGroupSize = 16;

/// Starts loading `size` bytes at `address`, which may be null.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kCacheLineBytes = 64;
  if (address == nullptr) {
    return;
  }
  for (size_t offset = 0; offset < size + kCacheLineBytes - alignof(std::max_align_t); offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
  // Otherwise GCC removes the calls of a function that only prefetches.
  asm volatile("");
}

template <class Object>
void prefetch_object(const Object* object) {
  prefetch_bytes(object, sizeof(Object));
}

/// Calls `prefetch(element, depth)` for every element, depth by depth.
template <class Range, class Prefetch>
void prefetch_group(const Range& group, size_t depth_count, const Prefetch& prefetch) {
  for (size_t depth = 0; depth < depth_count; ++depth) {
    for (const auto& element : group) {
      prefetch(element, depth);
    }
  }
}

/// Removes and returns the first kPrefetchGroupSize elements, or all if there are fewer.
template <class Element>
std::span<Element> take_prefetch_group(std::span<Element>& elements) {
  const std::span<Element> group = elements.first(std::min(elements.size(), kPrefetchGroupSize));
  elements = elements.subspan(group.size());
  return group;
}

}  // namespace eagerpipe
