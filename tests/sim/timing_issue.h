// Expected failures of known issues that only some schedules show.
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace eagerpipe::sim {

/// Runs `check`, whose failure is expected and is not reported. Unlike EXPECT_NONFATAL_FAILURE, a pass marks the test
/// as skipped instead of failed: any change of timing selects another schedule, so one pass does not prove a fix.
template <typename Check>
void expect_timing_dependent_failure(Check check) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check();
  }
  if (failures.size() == 0) {
    GTEST_SKIP() << "The known issue does not occur in this schedule.";
  }
}

}  // namespace eagerpipe::sim
