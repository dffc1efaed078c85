#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/prefetch.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Parts of a pool that cannot starve each other (I2).
enum class Reserve : uint8_t {
  /// Transport: granted credit, and frames that are received but not consumed.
  kInput,
  /// Transport: bytes that are queued or await acknowledgment.
  kOutput,
  /// Log: bytes that await the disk.
  kLogWrite,
  /// Log: bytes read for replay, backfill and consumers.
  kLogRead,
  /// Ingress: received bytes that await their route's credit. They are also in the log, so they may be dropped.
  kForward,
  /// Transport: like kInput, for replication links. Items in kInput wait for replication, so it must not wait for them.
  kReplicationInput,
};
inline constexpr size_t kReserveCount = 6;

class BufferPool;

/// A reference to a range of a pooled buffer. While any slice of a reserve refers to a buffer, the whole buffer is
/// charged to that reserve. Slices stay on their pool's thread; other threads may only read or fill the bytes.
///
/// A slice may carry the CRC-32C that its bytes had where they were created. Whoever stores or sends them uses that
/// value and does not read them, so corruption in this process's memory shows at the next verification (I17).
class Slice {
 public:
  Slice() = default;
  Slice(const Slice& other) : Slice(other, other.reserve_) {}
  Slice(Slice&& other) noexcept { swap(other); }
  Slice& operator=(Slice other) noexcept {
    swap(other);
    return *this;
  }
  ~Slice();

  const uint8_t* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteView get_bytes() const { return {data_, size_}; }
  /// For the creator of the buffer, before it shares that range.
  MutableByteView get_mutable_bytes() const { return {data_, size_}; }
  /// The size of the buffer that this slice keeps allocated.
  size_t get_footprint() const { return buffer_ == nullptr ? 0 : buffer_->capacity; }

  /// The kernel may refer to the buffer's pages after its release, so they are replaced before it is reused.
  /// Precondition: the slice has at least BufferPool::kMinPagedBytes.
  void mark_exposed() const { buffer_->is_exposed = true; }

  /// Starts loading the reference counts and the first bytes. The processor's own prefetcher continues from there.
  void prefetch() const {
    prefetch_object(buffer_);
    prefetch_bytes(data_, std::min<size_t>(size_, kMaxPrefetchBytes));
  }

  bool has_checksum() const { return has_checksum_; }
  /// The carried checksum, or else one that is computed now.
  uint32_t get_checksum() const { return has_checksum_ ? checksum_ : compute_crc32c(get_bytes()); }
  void set_checksum(uint32_t checksum) {
    checksum_ = checksum;
    has_checksum_ = true;
  }
  /// Reads the bytes. True if no checksum is carried.
  bool matches_checksum() const { return !has_checksum_ || compute_crc32c(get_bytes()) == checksum_; }

  /// These drop the checksum if they change the range.
  Slice get_subslice(size_t offset, size_t size) const {
    Slice part = *this;
    part.remove_prefix(offset);
    part.truncate(size);
    return part;
  }
  void remove_prefix(size_t size) {
    data_ += size;
    truncate(size_ - size);
  }
  void truncate(size_t size) {
    has_checksum_ = has_checksum_ && size == size_;
    size_ = size;
  }

  /// Removes and returns the first `size` bytes. If a checksum is carried, the smaller part is read and the other's
  /// checksum is derived, so one of the two fails verification if any byte was corrupt.
  Slice take_prefix(size_t size);
  /// Like get_subslice, but derives the checksum by reading the bytes outside the range.
  Slice get_checked_subslice(size_t offset, size_t size) const;
  /// Extends this slice by `next` if that directly follows it in the same buffer, and both or neither carry a checksum.
  bool try_merge(const Slice& next) {
    if (buffer_ != next.buffer_ || data_ + size_ != next.data_ || has_checksum_ != next.has_checksum_) {
      return false;
    }
    checksum_ = has_checksum_ ? combine_crc32c(checksum_, next.checksum_, next.size_) : 0;
    size_ += next.size_;
    return true;
  }

 private:
  friend class BufferPool;

  static constexpr size_t kMaxPrefetchBytes = 512;

  struct alignas(64) Buffer {
    /// A kInline buffer's memory follows this header in one allocation.
    enum class Kind : uint8_t { kInline, kPaged };

    BufferPool* pool = nullptr;
    uint8_t* memory = nullptr;
    uint32_t capacity = 0;
    uint32_t size_class = 0;
    uint32_t reference_count = 0;
    std::array<uint32_t, kReserveCount> reserve_reference_counts{};
    Kind kind = Kind::kInline;
    bool is_exposed = false;
  };

  Slice(const Slice& other, Reserve reserve);
  void acquire();
  void swap(Slice& other) noexcept {
    std::swap(buffer_, other.buffer_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(checksum_, other.checksum_);
    std::swap(has_checksum_, other.has_checksum_);
    std::swap(reserve_, other.reserve_);
  }

  Buffer* buffer_ = nullptr;
  uint8_t* data_ = nullptr;
  uint32_t size_ = 0;
  uint32_t checksum_ = 0;
  Reserve reserve_ = Reserve::kInput;
  bool has_checksum_ = false;
};

/// One shard's transfer memory (I1). Buffers are recycled most recently used first, so they are likely to be in cache.
///
/// The owner of a reserve starts new work only while get_available_bytes is positive. It may then exceed its share by
/// one buffer; the shares leave room for that.
class BufferPool {
 public:
  static constexpr size_t kMaxBufferBytes = 320U << 10;
  static constexpr size_t kMinLimitBytes = 8U << 20;
  static constexpr size_t kPageBytes = 4096;
  /// A buffer for at least this many bytes starts on a page boundary and shares no page with another.
  static constexpr size_t kMinPagedBytes = 16U << 10;

  /// `has_log` selects the shares: without a log, input and output get everything.
  BufferPool(size_t limit_bytes, bool has_log);
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  /// Returns `size` <= kMaxBufferBytes uninitialized bytes, in a buffer that is at most a quarter and 128 bytes larger.
  Slice allocate(Reserve reserve, size_t size);
  Slice copy(Reserve reserve, ByteView bytes);
  /// Copies `prefix` and then `suffix`, whose checksum the result continues to carry.
  Slice concatenate(Reserve reserve, ByteView prefix, const Slice& suffix);
  /// Returns the same bytes charged to `reserve`. Shares the buffer, unless `slice` is under an eighth of it and the
  /// reserve is half full, or under half of it and the reserve is three quarters full. So small slices cannot fill the
  /// reserve with bytes that nobody needs.
  Slice retain(Reserve reserve, const Slice& slice);

  size_t get_share_bytes(Reserve reserve) const { return get_account(reserve).share_bytes; }
  size_t get_used_bytes(Reserve reserve) const { return get_account(reserve).used_bytes; }
  size_t get_available_bytes(Reserve reserve) const {
    const Account& account = get_account(reserve);
    return account.used_bytes < account.share_bytes ? account.share_bytes - account.used_bytes : 0;
  }
  /// Calls `handler` once, when `reserve` next shrinks. It runs inside a destructor, so it may only schedule work.
  /// Replaces the previous handler of that reserve.
  void notify_on_release(Reserve reserve, std::function<void()> handler) {
    get_account(reserve).release_handler = std::move(handler);
  }

  size_t get_limit_bytes() const { return limit_bytes_; }
  /// Bytes of all buffers in use, each counted once.
  size_t get_used_bytes() const { return used_bytes_; }
  size_t get_peak_bytes() const { return peak_bytes_; }
  /// Bytes of the free buffers that are kept for reuse. They count towards the limit.
  size_t get_cached_bytes() const { return cached_bytes_; }
  /// Frees those buffers. Otherwise each size class keeps its own peak, and their sum approaches the limit.
  void clear_cache() { shrink_cache(0); }

 private:
  friend class PoolReservation;
  friend class Slice;

  struct Account {
    size_t share_bytes = 0;
    size_t used_bytes = 0;
    std::function<void()> release_handler;
  };

  Slice create_slice(Slice::Buffer& buffer, Reserve reserve, size_t size);
  void recycle(Slice::Buffer* buffer);
  Account& get_account(Reserve reserve) { return accounts_[static_cast<size_t>(reserve)]; }
  const Account& get_account(Reserve reserve) const { return accounts_[static_cast<size_t>(reserve)]; }
  void release(Slice::Buffer* buffer, Reserve reserve);
  static void notify_release(Account& account);
  void shrink_cache(size_t target_bytes);

  size_t limit_bytes_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  size_t cached_bytes_ = 0;
  std::array<Account, kReserveCount> accounts_;
  std::vector<std::vector<Slice::Buffer*>> free_lists_;
};

/// Charges a reserve for bytes that it will retain later, such as those of a read in progress.
class PoolReservation {
 public:
  PoolReservation(BufferPool& pool, Reserve reserve) : account_(pool.get_account(reserve)) {}
  PoolReservation(const PoolReservation&) = delete;
  PoolReservation& operator=(const PoolReservation&) = delete;
  ~PoolReservation() { set_bytes(0); }

  size_t get_bytes() const { return bytes_; }
  void set_bytes(size_t bytes);

 private:
  BufferPool::Account& account_;
  size_t bytes_ = 0;
};

inline Slice::Slice(const Slice& other, Reserve reserve)
    : buffer_(other.buffer_),
      data_(other.data_),
      size_(other.size_),
      checksum_(other.checksum_),
      reserve_(reserve),
      has_checksum_(other.has_checksum_) {
  if (buffer_ != nullptr) {
    acquire();
  }
}

inline void Slice::acquire() {
  if (buffer_->reserve_reference_counts[static_cast<size_t>(reserve_)]++ == 0) {
    ++buffer_->reference_count;
    buffer_->pool->get_account(reserve_).used_bytes += buffer_->capacity;
  }
}

inline Slice::~Slice() {
  if (buffer_ != nullptr && --buffer_->reserve_reference_counts[static_cast<size_t>(reserve_)] == 0) {
    buffer_->pool->release(buffer_, reserve_);
  }
}

}  // namespace eagerpipe
