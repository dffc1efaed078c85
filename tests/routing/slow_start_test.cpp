#include "routing/slow_start.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

constexpr ShardId kShard{1, 0};
constexpr ShardId kSiblingShard{1, 1};
constexpr ShardId kOtherNodeShard{2, 0};
constexpr uint64_t kIncarnation = 1;

TEST(SlowStartTest, ShardsOfOneNodeCountAsOneFailure) {
  SlowStart slow_start;
  slow_start.record_failure(kShard, kIncarnation);
  slow_start.advance(1s, kIncarnation);
  slow_start.record_failure(kSiblingShard, kIncarnation);
  EXPECT_TRUE(slow_start.is_excluded(kShard));
  EXPECT_FALSE(slow_start.is_excluded(kOtherNodeShard));
  slow_start.advance(12s, kIncarnation);
  EXPECT_FALSE(slow_start.is_excluded(kShard));
  EXPECT_DOUBLE_EQ(slow_start.get_weight(kSiblingShard), 0.5);
}

TEST(SlowStartTest, RepeatedFailureDoublesTheRampTimeUntilItExpires) {
  SlowStart slow_start;
  for (const auto& [uptime, expected_weight] : {std::pair{12s, 0.5}, {12s, 0.2}, {400s, 1.0}, {12s, 0.5}}) {
    slow_start.record_failure(kShard, kIncarnation);
    slow_start.advance(uptime, kIncarnation);
    EXPECT_DOUBLE_EQ(slow_start.get_weight(kShard), expected_weight);
  }
}

TEST(SlowStartTest, FailureOfAnotherNodeEndsTheRestriction) {
  SlowStart slow_start;
  slow_start.record_failure(kShard, kIncarnation);
  slow_start.record_failure(kOtherNodeShard, kIncarnation);
  EXPECT_EQ(slow_start.get_weight(kShard), 1);
  EXPECT_TRUE(slow_start.is_excluded(kOtherNodeShard));
}

TEST(SlowStartTest, RestartEndsTheRestrictionOnlyAfterTheFirstFailure) {
  SlowStart slow_start;
  slow_start.record_failure(kShard, kIncarnation);
  slow_start.advance(1s, kIncarnation + 1);
  EXPECT_EQ(slow_start.get_weight(kShard), 1);
  slow_start.record_failure(kShard, kIncarnation + 1);
  slow_start.advance(1s, kIncarnation + 2);
  EXPECT_TRUE(slow_start.is_excluded(kShard));
}

}  // namespace
}  // namespace eagerpipe
