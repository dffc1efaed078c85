#include <array>

#include <gmock/gmock.h>

#include "worker/capacity_estimator.h"
#include "worker/move_planner.h"

namespace eagerpipe {
namespace {

/// Repeats `notice` for `duration`, and returns the indexes of all streams that were selected.
std::vector<size_t> run_planner(const OverloadNotice& notice, const std::vector<double>& fractions, Duration duration) {
  StreamMovePlanner planner;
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

TEST(MovePlannerTest, PlannedMovesWaitInInverseProportionToTheSquareOfTheExcess) {
  const std::vector<double> fractions(100, 0.01);
  EXPECT_THAT(run_planner({.excess_fraction = 0.105}, fractions, 7s), testing::IsEmpty());
  EXPECT_THAT(run_planner({.excess_fraction = 0.105}, fractions, 7500ms), testing::SizeIs(10));
  EXPECT_THAT(run_planner({.excess_fraction = 0.205}, fractions, 1800ms), testing::IsEmpty());
  EXPECT_THAT(run_planner({.excess_fraction = 0.205}, fractions, 2100ms), testing::SizeIs(20));
}

TEST(MovePlannerTest, OverloadedShardWithOnlyLightStreamsShedsThem) {
  EXPECT_THAT(run_planner({.excess_fraction = 0.6, .is_urgent = true}, std::vector(2500, 0.0004), 500ms),
              testing::SizeIs(kLoadControl.max_stream_moves));
}

TEST(MovePlannerTest, BudgetLimitsMovesThatDoNotRemoveTheExcess) {
  EXPECT_LE(run_planner({.excess_fraction = 0.105}, std::vector(100, 0.01), 30s).size(), 200U);
}

TEST(MovePlannerTest, BudgetLimitsUrgentMovesUnlessTheShardMustBecomeEmpty) {
  const std::vector<double> fractions(100, 0.01);
  EXPECT_LE(run_planner({.excess_fraction = 0.305, .is_urgent = true}, fractions, 30s).size(), 900U);
  EXPECT_THAT(run_planner({.excess_fraction = 1, .is_urgent = true}, fractions, 3s), testing::SizeIs(1000));
}

TEST(MovePlannerTest, EachMoveOfALightStreamUsesAFixedPartOfTheBudget) {
  const std::vector<double> fractions(2000, 0.0005);
  EXPECT_LE(run_planner({.excess_fraction = 0.1}, fractions, 30s).size(), 400U);
  // Without a queue, a weight of zero is no reason to exceed the budget.
  EXPECT_LE(run_planner({.excess_fraction = 1}, fractions, 30s).size(), 400U);
}

TEST(MovePlannerTest, OneHeavyStreamMovesInsteadOfHundredsOfLightOnes) {
  std::vector<double> fractions(1801, 0.0005);
  fractions.front() = 0.1;
  EXPECT_THAT(run_planner({.excess_fraction = 0.105}, fractions, 8s), testing::ElementsAre(0));
}

TEST(MovePlannerTest, StreamsThatAreLeavingCountAgainstTheExcess) {
  StreamMovePlanner planner;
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

TEST(MovePlannerTest, HeavyStreamStaysIfLightOnesCanRemoveTheExcess) {
  std::vector<double> fractions(86, 0.01);
  fractions.front() = 0.15;
  const std::vector<size_t> indexes = run_planner({.excess_fraction = 0.205, .max_stream_fraction = 1}, fractions, 3s);
  EXPECT_THAT(indexes, testing::AllOf(testing::SizeIs(20), testing::Not(testing::Contains(0))));
}

constexpr std::array kCongestedLinks{OverloadNotice{.node = 1, .link_rate = 900, .network_delay_s = 0.2},
                                     OverloadNotice{.node = 2, .link_rate = 100, .network_delay_s = 0.1}};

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
  run_for(100ms, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
  EXPECT_EQ(report_.port_capacity, 0);
  run_for(1s, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
  const float capacity = report_.port_capacity;
  EXPECT_NEAR(capacity, 950, 50);
  run_for(10s, {.port_bytes = 100});
  EXPECT_FLOAT_EQ(report_.port_capacity, capacity);
  run_for(1s, {.port_bytes = 300});
  EXPECT_EQ(report_.port_capacity, 0);
}

TEST_F(CapacityEstimatorTest, PauseOfTheProcessKeepsTheComputeCapacity) {
  run_for(1s, {.input_bytes = 100, .backlogged_time = 50ms});
  now_ += 2s;
  run_for(100ms, {.input_bytes = 100, .backlogged_time = 2s});
  EXPECT_FLOAT_EQ(report_.run_queue.capacity, 2000);
}

TEST_F(CapacityEstimatorTest, QueueAfterAShortPauseDrainsAtTheUsualRate) {
  run_for(1s, {.input_bytes = 100, .backlogged_time = 50ms});
  now_ += 200ms;
  run_for(100ms, {.input_bytes = 10, .saturation_time = 300ms, .backlogged_time = 300ms, .standing_bytes = 200});
  EXPECT_FLOAT_EQ(report_.run_queue.capacity, 2000);
  EXPECT_FLOAT_EQ(report_.run_queue.standing_delay_s, 0.1);
}

TEST_F(CapacityEstimatorTest, StandingDelayIsAtMostTheAgeOfTheQueue) {
  run_for(1s, {.input_bytes = 10, .saturation_time = 400ms, .backlogged_time = 100ms, .standing_bytes = 200});
  EXPECT_FLOAT_EQ(report_.run_queue.standing_delay_s, 0.4);
  run_for(100ms, {.input_bytes = 10, .saturation_time = 5s, .backlogged_time = 100ms, .standing_bytes = 200});
  EXPECT_FLOAT_EQ(report_.run_queue.standing_delay_s, 2);
}

TEST_F(CapacityEstimatorTest, NetworkDelaysAfterPausesSetNoPortCapacity) {
  for (int pause = 0; pause < 10; ++pause) {
    run_for(500ms, {.port_bytes = 100});
    now_ += 200ms;
    run_for(500ms, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
    ASSERT_EQ(report_.port_capacity, 0);
  }
}

TEST_F(CapacityEstimatorTest, PortLimitFallsBelowTheRateOfALastingCongestion) {
  run_for(10s, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
  EXPECT_FLOAT_EQ(report_.port_capacity, 800);
}

TEST_F(CapacityEstimatorTest, OnlyADelayFromTwoNodesIsDueToThePorts) {
  run_for(1s, {.port_bytes = 100, .notices = std::span(kCongestedLinks).first(1), .producer_count = 3});
  EXPECT_EQ(report_.port_capacity, 0);
  EXPECT_EQ(report_.input_delay_s, 0);
  run_for(1s, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
  EXPECT_FLOAT_EQ(report_.input_delay_s, 0.1);
}

TEST_F(CapacityEstimatorTest, PortCapacityRisesWhileOtherShardsHaveLongerDelays) {
  run_for(1s, {.port_bytes = 100, .notices = kCongestedLinks, .producer_count = 2});
  const OverloadNotice notice{.link_rate = 500, .network_delay_s = 0.01, .usual_network_delay_s = 0.1};
  run_for(5s, {.port_bytes = 50, .notices = {&notice, 1}, .producer_count = 2});
  EXPECT_GT(report_.port_capacity, 1400);
}

}  // namespace
}  // namespace eagerpipe
