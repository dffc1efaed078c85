#include <gtest/gtest.h>

#include "transport/path.h"

namespace eagerpipe::transport {
namespace {

constexpr size_t kFrameBytes = 2000;
constexpr TimePoint kAnswerTime{1h};

PathEstimator deliver_frame(Duration delay) {
  PathEstimator estimator;
  estimator.record_sent(kAnswerTime - delay, kFrameBytes, 0s, false);
  estimator.record_removed(kFrameBytes);
  estimator.record_delivery(kAnswerTime, kFrameBytes, delay);
  return estimator;
}

TEST(PathEstimatorTest, EmptyPathIsAvoidedForAsLongAsItsLastSmallFrameHasQueued) {
  const PathEstimator estimator = deliver_frame(1s);
  EXPECT_NEAR(estimator.predict_finish_seconds(kAnswerTime, kFrameBytes), 1, 0.1);
  EXPECT_LT(estimator.predict_finish_seconds(kAnswerTime + 1s, kFrameBytes), 1e-3);
}

TEST(PathEstimatorTest, SchedulingDelayPredictsNoQueue) {
  EXPECT_LT(deliver_frame(30ms).predict_finish_seconds(kAnswerTime, kFrameBytes), 1e-3);
}

}  // namespace
}  // namespace eagerpipe::transport
