#include "base/buffer_pool.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(BufferPool, ChargesASharedBufferOncePerReserve) {
  BufferPool pool(BufferPool::kMinLimitBytes, true);
  Slice frame = pool.allocate(Reserve::kInput, 100'000);
  const size_t footprint = frame.get_footprint();
  EXPECT_LE(footprint, 125'128U);
  {
    const Slice first = pool.retain(Reserve::kOutput, frame.get_subslice(0, 10));
    const Slice second = pool.retain(Reserve::kOutput, frame.get_subslice(10, 10));
    EXPECT_EQ(first.data(), frame.data());
    EXPECT_EQ(pool.get_used_bytes(Reserve::kOutput), footprint);
    frame = {};
    EXPECT_EQ(pool.get_used_bytes(Reserve::kInput), 0U);
    EXPECT_EQ(pool.get_used_bytes(), footprint);
  }
  EXPECT_EQ(pool.get_used_bytes(), 0U);
  EXPECT_EQ(pool.get_peak_bytes(), footprint);
}

TEST(BufferPool, CopiesSmallSlicesIntoAHalfFullReserve) {
  BufferPool pool(BufferPool::kMinLimitBytes, true);
  std::vector<Slice> retained;
  retained.reserve(1000);
  for (int i = 0; i < 1000; ++i) {
    retained.push_back(pool.retain(Reserve::kOutput, pool.allocate(Reserve::kInput, 200'000).get_subslice(0, 10)));
  }
  EXPECT_GT(pool.get_available_bytes(Reserve::kOutput), 0U);
}

TEST(BufferPool, ClearingTheCacheFreesOnlyUnusedBuffers) {
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  const Slice used = pool.allocate(Reserve::kInput, 1000);
  size_t released_bytes = 0;
  for (const size_t size : {1000, 200'000}) {
    released_bytes += pool.allocate(Reserve::kInput, size).get_footprint();
  }
  EXPECT_EQ(pool.get_cached_bytes(), released_bytes);
  pool.clear_cache();
  EXPECT_EQ(pool.get_cached_bytes(), 0U);
  EXPECT_EQ(pool.get_used_bytes(), used.get_footprint());
}

TEST(BufferPool, NotifiesOnceWhenAReserveShrinks) {
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  int call_count = 0;
  pool.notify_on_release(Reserve::kOutput, [&] { ++call_count; });
  pool.allocate(Reserve::kInput, 1);
  EXPECT_EQ(call_count, 0);
  pool.allocate(Reserve::kOutput, 1);
  pool.allocate(Reserve::kOutput, 1);
  EXPECT_EQ(call_count, 1);
}

Slice create_checked_slice(BufferPool& pool, size_t size) {
  Slice slice = pool.allocate(Reserve::kInput, size);
  std::ranges::generate(slice.get_mutable_bytes(), std::mt19937(size));
  slice.set_checksum(compute_crc32c(slice.get_bytes()));
  return slice;
}

bool is_verified(const Slice& slice) {
  return slice.has_checksum() && slice.matches_checksum();
}

TEST(Slice, KeepsItsChecksumWhenSplitMergedAndCopied) {
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  const Slice whole = create_checked_slice(pool, 300'001);
  for (const size_t size : {1, 255, 256, 65'536, 150'000, 150'001, 299'745, 300'000}) {
    Slice suffix = whole;
    Slice prefix = suffix.take_prefix(size);
    EXPECT_TRUE(is_verified(prefix) && is_verified(suffix)) << size;
    EXPECT_TRUE(is_verified(whole.get_checked_subslice(size / 3, size / 2))) << size;
    EXPECT_TRUE(is_verified(pool.concatenate(Reserve::kOutput, to_bytes("header"), suffix))) << size;
    EXPECT_FALSE(whole.get_subslice(0, size).has_checksum());
    ASSERT_TRUE(prefix.try_merge(suffix));
    EXPECT_TRUE(is_verified(prefix)) << size;
  }
}

TEST(Slice, CorruptionShowsAfterASplitOrACopy) {
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  for (const size_t corrupt_offset : {5, 500, 995}) {
    const Slice whole = create_checked_slice(pool, 1000);
    whole.get_mutable_bytes()[corrupt_offset] ^= 4;
    for (const size_t size : {10, 990}) {
      Slice suffix = whole;
      const Slice prefix = suffix.take_prefix(size);
      EXPECT_FALSE(prefix.matches_checksum() && suffix.matches_checksum());
    }
    EXPECT_FALSE(whole.get_checked_subslice(corrupt_offset, 2).matches_checksum());
    EXPECT_FALSE(pool.concatenate(Reserve::kOutput, to_bytes("header"), whole).matches_checksum());
  }
}

TEST(BufferPool, LargeBuffersOwnWholePages) {
  BufferPool pool(BufferPool::kMinLimitBytes, false);
  const Slice slice = pool.allocate(Reserve::kInput, BufferPool::kMinPagedBytes + 1);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(slice.data()) % BufferPool::kPageBytes, 0U);
  EXPECT_EQ(slice.get_footprint(), BufferPool::kMinPagedBytes + BufferPool::kPageBytes);
}

}  // namespace
}  // namespace eagerpipe
