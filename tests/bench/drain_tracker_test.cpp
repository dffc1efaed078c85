#include "bench/run/drain_tracker.h"

#include <gtest/gtest.h>

namespace eagerpipe::bench {
namespace {

const Scenario kScenario{.duration_s = 10, .drain_timeout_s = 5};

LoadProgress create_progress(uint64_t delivered_count) {
  LoadProgress progress;
  progress.classes.push_back({.accepted_count = 100, .delivered_count = delivered_count});
  progress.last_due_s = 10;
  return progress;
}

TEST(DrainTrackerTest, EndsShortlyAfterTheLastResult) {
  DrainTracker drain(kScenario);
  EXPECT_EQ(drain.compute_end_s(9, create_progress(100)), kInfinity);
  EXPECT_EQ(drain.compute_end_s(11, create_progress(99)), 15);
  EXPECT_EQ(drain.compute_end_s(12, create_progress(100)), 12.5);
  EXPECT_EQ(drain.get_timeout_s(), kInfinity);
}

TEST(DrainTrackerTest, ContinuesAfterTheTimeoutWhileResultsArrive) {
  DrainTracker drain(kScenario);
  EXPECT_EQ(drain.compute_end_s(15, create_progress(90)), 35);
  EXPECT_EQ(drain.compute_end_s(30, create_progress(91)), 50);
  EXPECT_EQ(drain.compute_end_s(40, create_progress(91)), 50);
  EXPECT_LE(drain.compute_end_s(41, create_progress(100)), 41);
  EXPECT_EQ(drain.get_timeout_s(), 15);
}

}  // namespace
}  // namespace eagerpipe::bench
