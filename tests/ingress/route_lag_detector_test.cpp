#include "ingress/route_lag_detector.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

/// Returns the number of reports for a stream of 1 MB/s whose backlog changes by `growth_bytes` per interval.
int count_reports(Duration duration, int64_t backlog_bytes, int64_t growth_bytes) {
  RouteLagDetector detector;
  int report_count = 0;
  for (TimePoint now; now.time_since_epoch() < duration; now += kLoadControl.interval) {
    report_count += detector.update(backlog_bytes += growth_bytes, 1e6, now) ? 1 : 0;
  }
  return report_count;
}

TEST(RouteLagDetectorTest, IgnoresAShortBacklogAndOneThatShrinks) {
  EXPECT_EQ(count_reports(60s, 200'000, 0), 0);
  EXPECT_EQ(count_reports(60s, 10'000'000, -10'000), 0);
}

TEST(RouteLagDetectorTest, ReportsAGrowingBacklogEachSecondAndThenLessOften) {
  EXPECT_EQ(count_reports(3500ms, 400'000, 10'000), 3);
  EXPECT_LT(count_reports(600s, 400'000, 10'000), 30);
}

}  // namespace
}  // namespace eagerpipe
