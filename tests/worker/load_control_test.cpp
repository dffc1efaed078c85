#include <gmock/gmock.h>

#include "worker/capacity_estimator.h"
#include "worker/move_planner.h"
#include "worker/stream_rate_estimator.h"

namespace eagerpipe {
namespace {

/// Repeats `notice` for `duration`, and returns the indexes of all streams that were selected.
std::vector<size_t> run_planner(const OverloadNotice& notice, const std::vector<double>& fractions, Duration duration) {
  MovePlanner planner;
  std::vector<size_t> indexes;
  for (Duration time{}; time < duration; time += kLoadControl.interval) {
    if (planner.end_interval(notice)) {
      std::ranges::copy(planner.select_streams(fractions, 0), std::back_inserter(indexes));
    }
  }
  return indexes;
}

TEST(MovePlannerTest, IgnoresAMinorityOfProducers) {
  const std::vector<OverloadNotice> notices{{.excess_fraction = 1, .is_urgent = true}, {.excess_fraction = 0.25}};
  EXPECT_EQ(combine_notices(notices, 5).excess_fraction, 0);
  EXPECT_EQ(combine_notices(notices, 4).excess_fraction, 0.25);
  EXPECT_FALSE(combine_notices(notices, 4).is_urgent);
}

TEST(MovePlannerTest, BriefExcessMovesStreamsOnlyIfItIsUrgent) {
  const std::vector<double> fractions(100, 0.01);
  EXPECT_THAT(run_planner({.excess_fraction = 0.105}, fractions, 500ms), testing::IsEmpty());
  EXPECT_THAT(run_planner({.excess_fraction = 0.105, .is_urgent = true}, fractions, 500ms), testing::SizeIs(10));
}

TEST(MovePlannerTest, BudgetLimitsMovesThatDoNotRemoveTheExcess) {
  EXPECT_LE(run_planner({.excess_fraction = 0.105}, std::vector(100, 0.01), 30s).size(), 200U);
}

TEST(MovePlannerTest, StreamsThatAreLeavingCountAgainstTheExcess) {
  MovePlanner planner;
  planner.end_interval({.excess_fraction = 0.105});
  EXPECT_THAT(planner.select_streams(std::vector(90, 0.01), 0.08), testing::SizeIs(2));
}

TEST(MovePlannerTest, SecondHeavyStreamMovesOnlyIfAnotherShardCanMakeRoom) {
  OverloadNotice notice{.excess_fraction = 0.4, .max_stream_fraction = 0.6};
  EXPECT_THAT(run_planner(notice, {0.5, 0.5}, 1s), testing::ElementsAre(1));
  notice.max_stream_fraction = 0.1;
  EXPECT_THAT(run_planner(notice, {0.5, 0.5}, 1s), testing::IsEmpty());
}

TEST(MovePlannerTest, OnlyStreamLeavesAShardWhoseShareIsFarSmaller) {
  EXPECT_THAT(run_planner({.excess_fraction = 0.9, .max_stream_fraction = 2}, {1}, 1s), testing::ElementsAre(0));
  EXPECT_THAT(run_planner({.excess_fraction = 0.3, .max_stream_fraction = 2}, {1}, 1s), testing::IsEmpty());
}

TEST(StreamRateEstimatorTest, RateOfRareChunksHasNoRippleAndFallsWhenTheyStop) {
  StreamRateEstimator estimator;
  estimator.record_chunk(3000, TimePoint(1s));
  estimator.record_chunk(3000, TimePoint(4s));
  EXPECT_DOUBLE_EQ(estimator.get_rate(TimePoint(4s)), 1000);
  EXPECT_DOUBLE_EQ(estimator.get_rate(TimePoint(7s)), 1000);
  EXPECT_LT(estimator.get_rate(TimePoint(20s)), 100);
}

TEST(StreamRateEstimatorTest, ReplayIsNoDemand) {
  StreamRateEstimator estimator(1000, 10'000, {});
  for (int index = 1; index <= 10; ++index) {
    estimator.record_chunk(1000, TimePoint(index * 10ms));
  }
  EXPECT_NEAR(estimator.get_rate(TimePoint(100ms)), 1000, 1);
}

class CapacityEstimatorTest : public testing::Test {
 protected:
  void run_for(Duration duration, const CapacityEstimator::Sample& sample, int slowdown = 1) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kLoadControl.interval;
      if (estimator_.needs_filler()) {
        estimator_.record_filler(1ms, slowdown * 1ms);
      }
      estimator_.end_interval(now_, sample, report_);
    }
  }

  CapacityEstimator estimator_;
  LoadReport report_;
  TimePoint now_;
};

TEST_F(CapacityEstimatorTest, IdleShardLooksSlowUntilItsFillerIsFast) {
  run_for(1s, {.input_bytes = 100, .backlogged_time = 100ms}, 100);
  run_for(10s, {}, 100);
  EXPECT_FLOAT_EQ(report_.run_queue.capacity, 1000);
  run_for(100s, {}, 100);
  EXPECT_NEAR(report_.filler_speed, 0.01, 0.001);
  run_for(2s, {});
  EXPECT_EQ(report_.run_queue.capacity, 0);
  EXPECT_GT(report_.filler_speed, 0.9);
}

TEST_F(CapacityEstimatorTest, PortCapacityNeedsLastingCongestionAndEndsWhenFillerExceedsIt) {
  run_for(100ms, {.input_bytes = 100, .are_ports_congested = true});
  EXPECT_EQ(report_.port_capacity, 0);
  run_for(1s, {.input_bytes = 100, .are_ports_congested = true});
  run_for(10s, {.filler_bytes = 100});
  EXPECT_FLOAT_EQ(report_.port_capacity, 1000);
  run_for(1s, {.filler_bytes = 300});
  EXPECT_EQ(report_.port_capacity, 0);
}

}  // namespace
}  // namespace eagerpipe
