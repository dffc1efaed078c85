#include "routing/slow_start.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr ShardId kShard{1, 0};
constexpr ShardId kSiblingShard{1, 1};
constexpr ShardId kOtherNodeShard{2, 0};

TEST(SlowStartTest, ShardsOfOneNodeCountAsOneFailure) {
  SlowStart slow_start;
  slow_start.record_failure(kShard);
  slow_start.advance(1s);
  slow_start.record_failure(kSiblingShard);
  EXPECT_TRUE(slow_start.is_excluded(kShard));
  EXPECT_FALSE(slow_start.is_excluded(kOtherNodeShard));
  slow_start.advance(12s);
  EXPECT_FALSE(slow_start.is_excluded(kShard));
  EXPECT_DOUBLE_EQ(slow_start.get_weight(kSiblingShard), 0.5);
}

TEST(SlowStartTest, RepeatedFailureDoublesTheRampTimeUntilItExpires) {
  SlowStart slow_start;
  for (const auto& [uptime, expected_weight] : {std::pair{12s, 0.5}, {12s, 0.2}, {400s, 1.0}, {12s, 0.5}}) {
    slow_start.record_failure(kShard);
    slow_start.advance(uptime);
    EXPECT_DOUBLE_EQ(slow_start.get_weight(kShard), expected_weight);
  }
}

TEST(SlowStartTest, FailureOfAnotherNodeEndsTheRestriction) {
  SlowStart slow_start;
  slow_start.record_failure(kShard);
  slow_start.record_failure(kOtherNodeShard);
  EXPECT_EQ(slow_start.get_weight(kShard), 1);
  EXPECT_TRUE(slow_start.is_excluded(kOtherNodeShard));
}

}  // namespace
}  // namespace eagerpipe
