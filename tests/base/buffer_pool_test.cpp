#include "base/buffer_pool.h"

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

}  // namespace
}  // namespace eagerpipe
