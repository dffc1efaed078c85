#include "sim/cluster/schedule.h"

#include <set>

#include <gtest/gtest.h>

#include "sim/cluster/run.h"

namespace eagerpipe::sim {
namespace {

constexpr uint64_t kSeedCount = 250;

TEST(ScheduleTest, FixedSeedsKeepEveryPromiseUnderEveryKindOfFault) {
  std::set<FaultKind> kinds;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    EXPECT_EQ(run_schedule(seed).violation, "") << "eagerpipe-sim --verbose --seed " << seed;
    for (const Fault& fault : generate_schedule(seed).faults) {
      kinds.insert(fault.kind);
    }
  }
  EXPECT_EQ(kinds.size(), static_cast<size_t>(FaultKind::kPauseConsumer) + 1);
}

TEST(ScheduleTest, FixedSeedsKeepEveryPromiseWithBusyShards) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    EXPECT_EQ(run_schedule(seed, {.has_busy_shards = true}).violation, "")
        << "eagerpipe-sim --verbose --busy-shards --seed " << seed;
  }
}

TEST(ScheduleTest, SeedDeterminesTheRun) {
  std::set<uint64_t> fingerprints;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const RunResult result = run_schedule(seed);
    EXPECT_EQ(run_schedule(seed).fingerprint, result.fingerprint) << "seed " << seed;
    EXPECT_TRUE(fingerprints.insert(result.fingerprint).second);
  }
}

}  // namespace
}  // namespace eagerpipe::sim
