#include "capture/chunk_buffers.h"

#include <deque>
#include <mutex>

namespace eagerpipe {
namespace {

/// Rounds are released in bursts, when the slowest lane has accepted them.
constexpr size_t kMaxCachedBytes = 64U << 20;
constexpr size_t kMinBufferBytes = 1U << 20;

struct Cache {
  std::mutex mutex;
  std::deque<Bytes> buffers;
  size_t byte_count = 0;
};

Cache& get_cache() {
  static Cache cache;
  return cache;
}

}  // namespace

Bytes take_chunk_buffer(size_t capacity) {
  Bytes buffer;
  Cache& cache = get_cache();
  if (const std::scoped_lock lock(cache.mutex); !cache.buffers.empty() && cache.buffers.back().capacity() == capacity) {
    buffer = std::move(cache.buffers.back());
    cache.buffers.pop_back();
    cache.byte_count -= capacity;
  }
  buffer.reserve(capacity);
  return buffer;
}

void recycle_chunk_buffer(Bytes buffer) {
  if (buffer.capacity() < kMinBufferBytes) {
    return;
  }
  Cache& cache = get_cache();
  const std::scoped_lock lock(cache.mutex);
  cache.byte_count += cache.buffers.emplace_back(std::move(buffer)).capacity();
  for (; cache.byte_count > kMaxCachedBytes; cache.buffers.pop_front()) {
    cache.byte_count -= cache.buffers.front().capacity();
  }
}

}  // namespace eagerpipe
