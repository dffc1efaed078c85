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

TEST(PathEstimatorTest, ProbeOfASlowPathHasTheSmallestWindowUntilAFastSample) {
  PathEstimator estimator;
  TimePoint now = kAnswerTime;
  const auto deliver_window = [&](Duration delay) {
    while (!estimator.is_window_full()) {
      estimator.record_sent(now, kFrameBytes, 0s, true);
    }
    const size_t window_bytes = estimator.get_flight_bytes();
    now += delay;
    estimator.record_removed(window_bytes);
    estimator.record_delivery(now, window_bytes, delay);
    return window_bytes;
  };
  deliver_window(2s);
  for (const TimePoint end_time = now + 2s; now < end_time; now += 40ms) {
    estimator.tick(now, estimator.get_rate());
  }
  EXPECT_LE(deliver_window(1ms), 100'000);
  EXPECT_GT(deliver_window(1ms), 400'000);
}

TEST(PathEstimatorTest, SchedulingDelayPredictsNoQueue) {
  EXPECT_LT(deliver_frame(30ms).predict_finish_seconds(kAnswerTime, kFrameBytes), 1e-3);
}

}  // namespace
}  // namespace eagerpipe::transport
