#include "runtime/shared_ring.h"

#include <algorithm>
#include <cstring>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace eagerpipe {
namespace {

static_assert(std::atomic<uint64_t>::is_always_lock_free && std::atomic<TimePoint>::is_always_lock_free,
              "a lock would belong to one process");

constexpr size_t kCapacityBytes = SharedRing::kCapacityBytes;
constexpr size_t kBlockBytes = SharedRing::kBlockBytes;
/// A writer that waits is woken at this use, so that it refills the ring in large steps while the reader has work.
constexpr size_t kLowWaterBytes = kCapacityBytes / 2;

/// Calls `copy(offset, part)` for consecutive parts of `buffers`, none of which crosses a block of the ring, until they
/// have `max_size` bytes. Returns their total size.
template <class View>
size_t visit_parts(std::span<const View> buffers, uint64_t start_offset, size_t max_size, auto copy) {
  size_t size = 0;
  for (View buffer : buffers) {
    while (!buffer.empty() && size < max_size) {
      const size_t offset = (start_offset + size) % kCapacityBytes;
      const size_t part_size = std::min({buffer.size(), max_size - size, kBlockBytes - offset % kBlockBytes});
      copy(offset, buffer.first(part_size));
      buffer = buffer.subspan(part_size);
      size += part_size;
    }
  }
  return size;
}

/// Ordinary stores would first take each cache line from the reader's core, and then evict the writer's own state.
void copy_past_cache(uint8_t* destination, ByteView source) {
#if defined(__x86_64__)
  constexpr size_t kLineBytes = 64;
  constexpr size_t kMinStreamedBytes = 2048;
  if (source.size() >= kMinStreamedBytes) {
    size_t offset = -reinterpret_cast<uintptr_t>(destination) % kLineBytes;
    std::memcpy(destination, source.data(), offset);
    for (; offset + kLineBytes <= source.size(); offset += kLineBytes) {
      const auto* input = reinterpret_cast<const __m128i*>(source.data() + offset);
      auto* output = reinterpret_cast<__m128i*>(destination + offset);
#pragma GCC unroll 4
      for (size_t index = 0; index < kLineBytes / sizeof(__m128i); ++index) {
        _mm_stream_si128(output + index, _mm_loadu_si128(input + index));
      }
    }
    // Such stores are not ordered with the later one of the write position.
    _mm_sfence();
    destination += offset;
    source = source.subspan(offset);
  }
#endif
  std::memcpy(destination, source.data(), source.size());
}

}  // namespace

size_t RingWriter::get_used_bytes() const {
  return std::min<uint64_t>(position_ - ring_.read_position, kCapacityBytes);
}

size_t RingWriter::write(std::span<const ByteView> buffers, TimePoint now) {
  const size_t used_bytes = get_used_bytes();
  if (used_bytes == 0) {
    origin_position_ = position_;
    ring_.origin_position.store(origin_position_, std::memory_order_relaxed);
  }
  const size_t size = visit_parts(buffers, position_ - origin_position_, kCapacityBytes - used_bytes,
                                  [&](size_t offset, ByteView part) {
                                    copy_past_cache(&ring_.bytes[offset], part);
                                    ring_.write_times[offset / kBlockBytes].store(now, std::memory_order_relaxed);
                                  });
  position_ += size;
  ring_.write_position = position_;
  return size;
}

bool RingWriter::poll_space() {
  ring_.is_writer_waiting = 1;
  return get_used_bytes() <= kLowWaterBytes;
}

size_t RingReader::get_used_bytes() const {
  return std::min<uint64_t>(ring_.write_position - position_, kCapacityBytes);
}

size_t RingReader::read(std::span<const MutableByteView> buffers) {
  // The origin is constant while bytes are there, so it is loaded second.
  const size_t used_bytes = get_used_bytes();
  const uint64_t start_offset = position_ - ring_.origin_position.load(std::memory_order_relaxed);
  const size_t size = visit_parts(buffers, start_offset, used_bytes, [&](size_t offset, MutableByteView part) {
    std::memcpy(part.data(), &ring_.bytes[offset], part.size());
    write_time_ = ring_.write_times[offset / kBlockBytes].load(std::memory_order_relaxed);
  });
  position_ += size;
  ring_.read_position = position_;
  return size;
}

bool RingReader::take_waiting_writer() {
  return ring_.is_writer_waiting != 0 && get_used_bytes() <= kLowWaterBytes && ring_.is_writer_waiting.exchange(0) != 0;
}

bool RingReader::poll_bytes() {
  if (get_used_bytes() == 0) {
    ring_.is_reader_awake = 0;
  }
  return get_used_bytes() > 0;
}

}  // namespace eagerpipe
