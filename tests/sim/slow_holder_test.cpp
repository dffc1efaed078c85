#include <gtest/gtest.h>

#include "sim/cluster/run.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

/// 30 MB for one partition, whose holders are the first two nodes of each role. The fault never ends.
Schedule make_schedule(size_t stream_count, uint32_t chunk_bytes, const Fault& fault) {
  Schedule schedule{.mode = FaultMode::kLasting,
                    .roles = {{"controller", 2}, {"ingress", 3}, {"stage0", 3}, {"sink", 3}},
                    .stages = {{.forwards_input = true}},
                    .partition_count = 1,
                    .port_count = 1,
                    .port = {.rate_mbit_s = 200},
                    .disk_latency = 2ms,
                    .tap_count = 1,
                    .faults = {fault}};
  for (size_t index = 0; index < stream_count; ++index) {
    const std::vector<ChunkPlan> chunks(30'000'000 / stream_count / chunk_bytes, {.byte_count = chunk_bytes});
    schedule.streams.push_back({"stream" + std::to_string(index), chunks});
  }
  return schedule;
}

/// The parameter is the slow node.
class SlowHolderTest : public testing::TestWithParam<const char*> {
 protected:
  static void expect_replacement(const Schedule& schedule) {
    const RunResult result = run_schedule(schedule, 1);
    EXPECT_EQ(result.violation, "");
    // The slow node alone would need over 15 s.
    EXPECT_LT(to_seconds(result.virtual_time), 10);
  }
};

TEST_P(SlowHolderTest, IsReplacedWhenItsOnlyPortIsSlow) {
  expect_replacement(make_schedule(60, 100'000, {FaultKind::kSlowPort, 300ms, {}, GetParam()}));
}

TEST_P(SlowHolderTest, IsReplacedWhenItsWritesTake80Ms) {
  Schedule schedule = make_schedule(5, 500'000, {FaultKind::kSlowDisk, 300ms, {}, GetParam(), 80ms});
  schedule.has_busy_shards = true;
  expect_replacement(schedule);
}

INSTANTIATE_TEST_SUITE_P(Holders, SlowHolderTest, testing::Values("ingress-0", "ingress-1", "sink-0", "sink-1"));

TEST(OverloadedRoleTest, AdmissionStarvesNoStream) {
  // The stage needs 20 s for this load, so the oldest streams alone would occupy it for over 10 s.
  Schedule schedule = make_schedule(20, 100'000, {FaultKind::kStoreLoss, 300ms});
  schedule.stages = {{.cost_ns_per_byte = 2000}};
  EXPECT_EQ(run_schedule(schedule, 1).violation, "");
}

TEST(OverloadedRoleTest, ResultsStarveNoFenceAndNoReleaseInSinkLog) {
  // This fault also crashes a stage node, so routes attach while results keep the sink's write buffer full.
  Schedule schedule = make_schedule(6, 50'000, {FaultKind::kStoreOutage, 300ms});
  schedule.disk_latency = 80ms;
  schedule.has_busy_shards = true;
  const RunResult result = run_schedule(schedule, 1);
  EXPECT_EQ(result.violation, "");
  EXPECT_LT(to_seconds(result.max_stall), 5.5);
}

// Six of ten seeds exceed the limit. With writes of 300 ms, none of 16 does.
TEST(KnownIssue, SmallLogsOnSlowDisksKeepTheStallLimit) {
  Schedule schedule = make_schedule(6, 50'000, {FaultKind::kStoreOutage, 300ms});
  schedule.disk_latency = 600ms;
  schedule.has_busy_shards = true;
  const double stall_s = to_seconds(run_schedule(schedule, 1).max_stall);
  expect_timing_dependent_failure([&] { EXPECT_LT(stall_s, 10); });
}

}  // namespace
}  // namespace eagerpipe::sim
