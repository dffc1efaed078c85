#include "base/buffer_pool.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>

#include <sys/mman.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kMinCapacityBytes = 128;
/// The most by which a buffer exceeds a slice that a nearly full reserve retains.
constexpr size_t kMaxScarceFootprintRatio = 2;
constexpr std::align_val_t kAlignment{64};
constexpr std::align_val_t kPageAlignment{BufferPool::kPageBytes};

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

Slice Slice::take_prefix(size_t size) {
  if (size == size_) {
    return std::exchange(*this, {});
  }
  const bool had_checksum = has_checksum_;
  Slice prefix = get_subslice(0, size);
  remove_prefix(size);
  if (had_checksum && prefix.size_ <= size_) {
    prefix.set_checksum(compute_crc32c(prefix.get_bytes()));
    set_checksum(remove_crc32c_prefix(checksum_, prefix.checksum_, size_));
  } else if (had_checksum) {
    const uint32_t suffix_checksum = compute_crc32c(get_bytes());
    prefix.set_checksum(remove_crc32c_suffix(checksum_, suffix_checksum, size_));
    set_checksum(suffix_checksum);
  }
  return prefix;
}

Slice Slice::get_checked_subslice(size_t offset, size_t size) const {
  Slice part = get_subslice(offset, size);
  if (has_checksum_ && !part.has_checksum_) {
    const ByteView suffix = get_bytes().subspan(offset + size);
    const uint32_t leading_checksum = remove_crc32c_suffix(checksum_, compute_crc32c(suffix), suffix.size());
    part.set_checksum(remove_crc32c_prefix(leading_checksum, compute_crc32c(get_bytes().first(offset)), size));
  }
  return part;
}

BufferPool::BufferPool(size_t limit_bytes, bool has_log)
    : limit_bytes_(limit_bytes), free_lists_(get_size_class(kMaxBufferBytes).index + 1) {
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
  using Buffer = Slice::Buffer;
  SizeClass size_class = get_size_class(size + sizeof(Buffer));
  const bool is_paged = size_class.capacity >= kMinPagedBytes;
  size_class = is_paged ? get_size_class(std::max(size, kMinPagedBytes)) : size_class;

  if (auto& free_list = free_lists_[size_class.index]; !free_list.empty()) {
    Buffer* buffer = free_list.back();
    free_list.pop_back();
    cached_bytes_ -= size_class.capacity;
    if (!free_list.empty()) {
      __builtin_prefetch(free_list.back(), 1);
    }
    return create_slice(*buffer, reserve, size);
  }
  shrink_cache(limit_bytes_ - std::min(limit_bytes_, used_bytes_ + size_class.capacity));
  auto* buffer = new (::operator new(is_paged ? sizeof(Buffer) : size_class.capacity, kAlignment))
      Buffer{.pool = this,
             .capacity = size_class.capacity,
             .size_class = size_class.index,
             .kind = is_paged ? Buffer::Kind::kPaged : Buffer::Kind::kInline};
  buffer->memory = static_cast<uint8_t*>(is_paged ? ::operator new(size_class.capacity, kPageAlignment) : buffer + 1);
  return create_slice(*buffer, reserve, size);
}

Slice BufferPool::create_slice(Slice::Buffer& buffer, Reserve reserve, size_t size) {
  used_bytes_ += buffer.capacity;
  peak_bytes_ = std::max(peak_bytes_, used_bytes_);
  Slice slice;
  slice.buffer_ = &buffer;
  slice.data_ = buffer.memory;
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

Slice BufferPool::concatenate(Reserve reserve, ByteView prefix, const Slice& suffix) {
  Slice slice = allocate(reserve, prefix.size() + suffix.size());
  std::copy_n(suffix.data(), suffix.size(), std::copy_n(prefix.data(), prefix.size(), slice.data_));
  if (suffix.has_checksum_) {
    slice.set_checksum(combine_crc32c(compute_crc32c(prefix), suffix.checksum_, suffix.size()));
  }
  return slice;
}

Slice BufferPool::retain(Reserve reserve, const Slice& slice) {
  const Account& account = get_account(reserve);
  const size_t max_footprint_ratio = account.used_bytes * 4 > account.share_bytes * 3 ? kMaxScarceFootprintRatio : 8;
  if (account.used_bytes * 2 > account.share_bytes && slice.size() * max_footprint_ratio < slice.get_footprint()) {
    return concatenate(reserve, {}, slice);
  }
  return {slice, reserve};
}

void BufferPool::release(Slice::Buffer* buffer, Reserve reserve) {
  Account& account = get_account(reserve);
  account.used_bytes -= buffer->capacity;
  if (--buffer->reference_count == 0) {
    recycle(buffer);
  }
  notify_release(account);
}

void BufferPool::notify_release(Account& account) {
  if (account.release_handler) {
    std::exchange(account.release_handler, nullptr)();
  }
}

void BufferPool::recycle(Slice::Buffer* buffer) {
  if (std::exchange(buffer->is_exposed, false)) {
    // The kernel keeps the old pages unchanged for as long as it needs them, and the next write here gets new ones.
    EAGERPIPE_CHECK(buffer->kind == Slice::Buffer::Kind::kPaged);
    EAGERPIPE_CHECK(madvise(buffer->memory, buffer->capacity, MADV_DONTNEED) == 0);
  }
  used_bytes_ -= buffer->capacity;
  cached_bytes_ += buffer->capacity;
  free_lists_[buffer->size_class].push_back(buffer);
}

void BufferPool::shrink_cache(size_t target_bytes) {
  for (auto list = free_lists_.rbegin(); list != free_lists_.rend() && cached_bytes_ > target_bytes; ++list) {
    for (; !list->empty() && cached_bytes_ > target_bytes; list->pop_back()) {
      cached_bytes_ -= list->back()->capacity;
      if (list->back()->kind == Slice::Buffer::Kind::kPaged) {
        ::operator delete(list->back()->memory, kPageAlignment);
      }
      ::operator delete(list->back(), kAlignment);
    }
  }
}

void PoolReservation::set_bytes(size_t bytes) {
  account_.used_bytes += (bytes - bytes_) * kMaxScarceFootprintRatio;
  if (bytes < std::exchange(bytes_, bytes)) {
    BufferPool::notify_release(account_);
  }
}

}  // namespace eagerpipe
