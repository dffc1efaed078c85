#include <gtest/gtest.h>

#include "sink/result_space.h"

namespace eagerpipe {
namespace {

TEST(IndexMemoryTest, OnlySmallResultsShortenTheRetention) {
  const LogUsage usage{.used_bytes = 250'000'000, .capacity_bytes = 1'000'000'000};
  EXPECT_EQ(scale_retention(3600s, weigh_index_memory(usage, 2000)), 3600s);
  EXPECT_EQ(scale_retention(3600s, weigh_index_memory(usage, 256)), 0s);
}

}  // namespace
}  // namespace eagerpipe
