#include "controller/load_estimator.h"

#include "base/load_control.h"
#include "tests/controller/role_fixture.h"

namespace eagerpipe {
namespace {

using LoadEstimatorTest = RoleFixture;

TEST_F(LoadEstimatorTest, LoadOfAnIdleRoleStopsFallingOnceItsAverageIsNegligible) {
  start(3, 60);
  LoadEstimator estimator;
  const auto run_rounds = [&](Duration duration) {
    for (Duration time{}; time < duration; time += kLoadControl.move_interval) {
      estimator.update(make_view(), partitions);
    }
  };
  auto& loads = reports[partitions[0].get_primary().node][0].partition_loads;
  loads.push_back({.partition = 0, .bytes_per_s = 5'000'000});
  run_rounds(10s);
  loads.clear();
  run_rounds(5s);
  EXPECT_TRUE(estimator.get_load().is_falling);
  run_rounds(15s);
  EXPECT_FALSE(estimator.get_load().is_falling);
}

}  // namespace
}  // namespace eagerpipe
