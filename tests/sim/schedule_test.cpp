#include "sim/cluster/schedule.h"

#include <set>

#include <gtest/gtest.h>

#include "sim/cluster/run.h"

namespace eagerpipe::sim {
namespace {

constexpr uint64_t kSeedCount = 250;

// After kSeedCount, only the seeds run that add a kind of fault or a profile.
TEST(ScheduleTest, FixedSeedsKeepEveryPromiseUnderEveryKindOfFaultAndProfile) {
  constexpr size_t kKindCount = static_cast<size_t>(FaultKind::kPauseConsumer) + 1;
  constexpr uint64_t kMaxSeed = 100'000;
  std::set<FaultKind> kinds;
  std::set<Profile> profiles;
  const size_t profile_count = list_profile_names().size();
  for (uint64_t seed = 1; seed <= kSeedCount || kinds.size() < kKindCount || profiles.size() < profile_count; ++seed) {
    ASSERT_LE(seed, kMaxSeed) << "a kind of fault or a profile never occurs";
    const Schedule schedule = generate_schedule(seed);
    bool is_new = profiles.insert(schedule.profile).second;
    for (const Fault& fault : schedule.faults) {
      is_new |= kinds.insert(fault.kind).second;
    }
    if (seed <= kSeedCount || is_new) {
      EXPECT_EQ(run_schedule(schedule, seed).violation, "") << "eagerpipe-sim --verbose --seed " << seed;
    }
  }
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
