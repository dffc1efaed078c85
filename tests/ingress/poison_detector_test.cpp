#include "ingress/poison_detector.h"

#include <gtest/gtest.h>

namespace eagerpipe {
namespace {

using Action = PoisonDetector::Action;

RouteReset make_failure(StageCall call, uint64_t sequence, bool is_isolated) {
  return {.cause = RouteReset::Cause::kStageFailed, .call = call, .is_isolated = is_isolated, .sequence = sequence};
}

TEST(PoisonDetectorTest, FailuresInTheNodeNeverQuarantine) {
  PoisonDetector detector;
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kChunk, 5, false), 5, 0), Action::kIsolate);
  }
}

TEST(PoisonDetectorTest, QuarantineNeedsAFailureOfTheHeldChunkInAChildProcess) {
  PoisonDetector detector;
  EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kChunk, 5, true), 3, 0), Action::kRetry);
  EXPECT_FALSE(detector.is_held(4, 3, 7));
  EXPECT_TRUE(detector.is_held(5, 4, 7)) << "an earlier chunk has no result";
  EXPECT_TRUE(detector.is_held(5, 5, 5)) << "the chunk is not accepted";
  EXPECT_FALSE(detector.is_held(5, 5, 7));
  EXPECT_TRUE(detector.is_held(6, 5, 7));
  EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kChunk, 5, true), 5, 0), Action::kQuarantine);
  detector.handle_results(6);
  EXPECT_FALSE(detector.is_held(6, 6, 7));
}

TEST(PoisonDetectorTest, ChunkWithAResultAndRestoreAreNeverQuarantined) {
  PoisonDetector detector;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kChunk, 4, true), 5, 0), Action::kFail);
    EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kRestore, 5, true), 5, 5), Action::kFail);
  }
}

TEST(PoisonDetectorTest, FailingSnapshotDoublesTheDistanceToTheNextBarrier) {
  PoisonDetector detector;
  EXPECT_EQ(detector.handle_failure(make_failure(StageCall::kSnapshot, 13, true), 14, 10), Action::kRetry);
  EXPECT_FALSE(detector.permits_barrier(17));
  EXPECT_TRUE(detector.permits_barrier(18));
  detector.handle_checkpoint();
  EXPECT_FALSE(detector.has_failing_snapshot());
}

TEST(PoisonDetectorTest, SecondLostHopOfOneStageIsSuspectUntilTheChunksInFlightHaveResults) {
  PoisonDetector detector;
  EXPECT_FALSE(detector.handle_lost_hop(1, 4));
  EXPECT_FALSE(detector.handle_lost_hop(2, 4));
  detector.handle_results(3);
  EXPECT_TRUE(detector.handle_lost_hop(1, 4));
  detector.handle_results(4);
  EXPECT_FALSE(detector.handle_lost_hop(1, 6));
}

}  // namespace
}  // namespace eagerpipe
