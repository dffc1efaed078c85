#include "base/buffer_pool.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinCapacityBytes = 128;
constexpr std::align_val_t kAlignment{64};

struct SizeClass {
  uint32_t index;
  uint32_t capacity;
};

/// There are four classes per power of two.
SizeClass get_size_class(size_t size) {
  const size_t last_offset = std::max(size, kMinCapacityBytes) - 1;
  const auto shift = static_cast<uint32_t>(std::bit_width(last_offset)) - 3;
  const auto step_count = static_cast<uint32_t>(last_offset >> shift) + 1;
  return {.index = shift * 4 + step_count, .capacity = step_count << shift};
}

}  // namespace

BufferPool::BufferPool(size_t limit_bytes, bool has_log)
    : limit_bytes_(limit_bytes), free_lists_(get_size_class(kMaxBufferBytes + sizeof(Slice::Buffer)).index + 1) {
  EAGERPIPE_CHECK(limit_bytes >= kMinLimitBytes);
  using Percentages = std::array<size_t, kReserveCount>;
  const Percentages percentages = has_log ? Percentages{26, 25, 13, 8, 12, 16} : Percentages{65, 35, 0, 0, 0, 0};
  const size_t reserve_count = kReserveCount - std::ranges::count(percentages, 0);
  const size_t slack_bytes = limit_bytes / 16 + reserve_count * (kMaxBufferBytes + kMaxBufferBytes / 4);
  for (size_t i = 0; i < kReserveCount; ++i) {
    accounts_[i].share_bytes = (limit_bytes - slack_bytes) / 100 * percentages[i];
  }
}

BufferPool::~BufferPool() {
  EAGERPIPE_CHECK(used_bytes_ == 0);
  shrink_cache(0);
}

Slice BufferPool::allocate(Reserve reserve, size_t size) {
  EAGERPIPE_CHECK(size <= kMaxBufferBytes);
  const SizeClass size_class = get_size_class(size + sizeof(Slice::Buffer));
  used_bytes_ += size_class.capacity;
  peak_bytes_ = std::max(peak_bytes_, used_bytes_);

  void* memory = nullptr;
  if (auto& free_list = free_lists_[size_class.index]; !free_list.empty()) {
    memory = free_list.back();
    free_list.pop_back();
    cached_bytes_ -= size_class.capacity;
    if (!free_list.empty()) {
      __builtin_prefetch(free_list.back(), 1);
    }
  } else {
    shrink_cache(limit_bytes_ - std::min(limit_bytes_, used_bytes_));
    memory = ::operator new(size_class.capacity, kAlignment);
  }

  Slice slice;
  slice.buffer_ =
      new (memory) Slice::Buffer{.pool = this, .capacity = size_class.capacity, .size_class = size_class.index};
  slice.data_ = reinterpret_cast<uint8_t*>(slice.buffer_ + 1);
  slice.size_ = size;
  slice.reserve_ = reserve;
  slice.acquire();
  return slice;
}

Slice BufferPool::copy(Reserve reserve, ByteView bytes) {
  Slice slice = allocate(reserve, bytes.size());
  std::copy(bytes.begin(), bytes.end(), slice.data_);
  return slice;
}

Slice BufferPool::retain(Reserve reserve, const Slice& slice) {
  const Account& account = get_account(reserve);
  const size_t max_footprint_ratio = account.used_bytes * 4 > account.share_bytes * 3 ? 2 : 8;
  if (account.used_bytes * 2 > account.share_bytes && slice.size() * max_footprint_ratio < slice.get_footprint()) {
    return copy(reserve, slice.get_bytes());
  }
  return {slice, reserve};
}

void BufferPool::release(Slice::Buffer* buffer, Reserve reserve) {
  Account& account = get_account(reserve);
  account.used_bytes -= buffer->capacity;
  if (--buffer->reference_count == 0) {
    used_bytes_ -= buffer->capacity;
    cached_bytes_ += buffer->capacity;
    free_lists_[buffer->size_class].push_back(buffer);
  }
  if (account.release_handler) {
    std::exchange(account.release_handler, nullptr)();
  }
}

void BufferPool::shrink_cache(size_t target_bytes) {
  for (auto list = free_lists_.rbegin(); list != free_lists_.rend() && cached_bytes_ > target_bytes; ++list) {
    for (; !list->empty() && cached_bytes_ > target_bytes; list->pop_back()) {
      cached_bytes_ -= list->back()->capacity;
      ::operator delete(list->back(), kAlignment);
    }
  }
}

}  // namespace eagerpipe
