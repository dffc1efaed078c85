#include <gtest/gtest.h>

#include "sim/cluster/run.h"

namespace eagerpipe::sim {
namespace {

TEST(ArchiveScheduleTest, EveryAcceptedChunkIsArchivedOnTwoNodes) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    EXPECT_EQ(run_schedule(seed, {.has_archive = true}).violation, "")
        << "eagerpipe-sim --verbose --archive --seed " << seed;
  }
}

TEST(ArchiveScheduleTest, ChunksOfFreedSegmentsAreArchivedOnTwoNodes) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_schedule(seed, {.has_archive = true, .profile = Profile::kHeavyLoad}).violation, "")
        << "eagerpipe-sim --verbose --archive --profile heavy_load --seed " << seed;
  }
}

}  // namespace
}  // namespace eagerpipe::sim
