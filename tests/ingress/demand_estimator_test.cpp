#include "ingress/demand_estimator.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

TEST(DemandEstimatorTest, RateOfRareChunksHasNoRippleAndFallsWhenTheyStop) {
  DemandEstimator estimator;
  estimator.record_chunk(3000, TimePoint(1s));
  estimator.record_chunk(3000, TimePoint(4s));
  EXPECT_DOUBLE_EQ(estimator.get_rate(TimePoint(4s)), 1000);
  EXPECT_DOUBLE_EQ(estimator.get_rate(TimePoint(7s)), 1000);
  EXPECT_LT(estimator.get_rate(TimePoint(20s)), 100);
}

TEST(DemandEstimatorTest, TapBacklogAfterAFailoverIsNoDemand) {
  DemandEstimator estimator(1000, {});
  for (int index = 1; index <= 10; ++index) {
    estimator.record_chunk(200, TimePoint(index * 10ms));
  }
  EXPECT_NEAR(estimator.get_rate(TimePoint(100ms)), 1000, 1);
}

}  // namespace
}  // namespace eagerpipe
