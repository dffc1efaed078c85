#include "client/gap_detector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

ResultHeader make_result(uint64_t sequence) {
  return {.stream = {.tenant = "acme"}, .sequence = sequence, .stream_id = 8};
}

TEST(GapDetector, OnlyADeletionAfterATenantsResultIsAGap) {
  GapDetector detector(false);
  detector.check_missing_results({.stream = {.tenant = "acme"}}, false);
  detector.check_result(make_result(5));
  detector.check_missing_results({.stream = {.tenant = "globex"}}, false);
  EXPECT_THROW(detector.check_missing_results({.stream = {.tenant = "acme"}}, false), Error);
  EXPECT_THROW(detector.check_missing_results({.stream = {.tenant = "globex"}}, true), Error);
}

TEST(GapDetector, NextResultOfAFollowedStreamDecides) {
  GapDetector detector(true);
  detector.check_result(make_result(5));
  detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
  detector.check_result(make_result(6));
  detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
  EXPECT_THROW(detector.check_result(make_result(8)), Error);
}

TEST(GapDetector, FirstResultHasAKnownSequenceOnlyWithoutAnEarlierDeletion) {
  GapDetector detector(true);
  GapDetector late_detector(true);
  late_detector.check_missing_results({}, false);
  late_detector.check_missing_results({}, true);
  detector.check_missing_results({}, true);
  EXPECT_NO_THROW(late_detector.check_result(make_result(5)));
  EXPECT_THROW(detector.check_result(make_result(5)), Error);
}

TEST(GapDetector, FirstResultMustContinueAStreamThatWasDeletedBeforeTheRead) {
  const auto check_first_result = [](uint64_t deleted_count, uint64_t sequence) {
    GapDetector detector(true);
    detector.check_missing_results(
        {.stream = {.tenant = "acme"}, .is_stream_deleted = true, .next_sequence = deleted_count}, false);
    detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
    detector.check_result(make_result(sequence));
  };
  EXPECT_NO_THROW(check_first_result(0, 0));
  EXPECT_NO_THROW(check_first_result(5, 5));
  EXPECT_THROW(check_first_result(0, 11), Error);
  EXPECT_THROW(check_first_result(5, 6), Error);
}

TEST(GapDetector, FirstResultAfterADeletionMustHaveItsFirstPiece) {
  const ResultsMissing deletion{.stream = {.tenant = "acme"}, .is_stream_deleted = true};
  ResultHeader piece = make_result(0);
  piece.piece_index = 3;
  for (const bool is_caught_up : {false, true}) {
    GapDetector detector(true);
    detector.check_missing_results(deletion, is_caught_up);
    detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
    EXPECT_THROW(detector.check_result(piece), Error) << is_caught_up;
  }
}

TEST(GapDetector, DeletionInAnotherPartitionSaysNothingAboutAFollowedStream) {
  const ResultsMissing deletion{.cursor = {1}, .stream = {.tenant = "acme"}, .is_stream_deleted = true};
  GapDetector detector(true);
  detector.check_missing_results(deletion, false);
  detector.check_result(make_result(0));
  EXPECT_NO_THROW(detector.check_missing_results(deletion, true));
}

TEST(GapDetector, FollowedStreamsOfTwoTenantsAreCheckedSeparately) {
  const auto make_other_result = [](uint64_t sequence) {
    return ResultHeader{.stream = {.tenant = "globex"}, .sequence = sequence, .stream_id = 9};
  };
  GapDetector detector(true);
  detector.check_result(make_result(0));
  detector.check_result(make_other_result(0));
  detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
  EXPECT_NO_THROW(detector.check_result(make_result(1)));
  detector.check_result(make_other_result(1));
  detector.check_missing_results({.stream = {.tenant = "acme"}}, true);
  detector.check_result(make_other_result(2));
  EXPECT_THROW(detector.check_result(make_result(3)), Error);
}

/// Follows one stream name of tenant "acme".
class OverlappingGenerations : public testing::Test {
 protected:
  void read_result(uint32_t generation, uint64_t sequence, bool is_last = false) {
    detector_.check_result({.stream = {"acme", "site", generation},
                            .sequence = sequence,
                            .is_last = is_last,
                            .stream_id = uint64_t{8} * (generation + 1)});
  }

  /// `generation` is the latest whose results are all deleted.
  void report_deletion(uint32_t generation, uint64_t next_sequence, bool is_stream_deleted, bool is_caught_up = true) {
    detector_.check_missing_results(
        {.stream = {"acme", "", generation}, .is_stream_deleted = is_stream_deleted, .next_sequence = next_sequence},
        is_caught_up);
  }

  GapDetector detector_{true};
};

TEST_F(OverlappingGenerations, EachContinuesAfterADeletionOfReadResults) {
  read_result(0, 0);
  read_result(1, 0);
  report_deletion(1, 1, true);
  EXPECT_NO_THROW(read_result(0, 1));
  report_deletion(0, 0, false);
  EXPECT_NO_THROW(read_result(1, 1, true));
  EXPECT_NO_THROW(read_result(0, 2, true));
}

TEST_F(OverlappingGenerations, NextOneStartsWhileThePreviousOneHasNoUnreadResult) {
  read_result(0, 0);
  report_deletion(0, 1, true);
  EXPECT_NO_THROW(read_result(1, 0));
  EXPECT_NO_THROW(read_result(0, 1, true));
}

TEST_F(OverlappingGenerations, EarlierOneContinuesAfterADeletionBeforeTheRead) {
  report_deletion(1, 2, true, false);
  report_deletion(1, 2, true);
  EXPECT_NO_THROW(read_result(0, 3));
  EXPECT_NO_THROW(read_result(1, 2));
}

TEST_F(OverlappingGenerations, ResultOfAnotherOneHidesNoGap) {
  read_result(0, 0);
  read_result(1, 0);
  report_deletion(0, 0, false);
  read_result(1, 1);
  EXPECT_THROW(read_result(0, 2), Error);
}

TEST_F(OverlappingGenerations, ResultOfAnotherOneHidesNoDeletedStart) {
  read_result(0, 0);
  report_deletion(0, 0, false);
  read_result(0, 1);
  EXPECT_THROW(read_result(1, 1), Error);
}

TEST_F(OverlappingGenerations, DeletedEndOfTheEarlierOneIsAGapIfTheSinkNamesIt) {
  read_result(0, 0);
  read_result(1, 0);
  EXPECT_THROW(report_deletion(0, 2, false), Error);
}

TEST_F(OverlappingGenerations, ForgottenEndOfThePreviousOneIsAGap) {
  read_result(0, 0);
  report_deletion(0, 0, false);
  EXPECT_THROW(read_result(1, 0), Error);
}

TEST_F(OverlappingGenerations, JumpAfterARecoveryIsNoGapOfAnEarlierDeletion) {
  read_result(0, 0);
  read_result(1, 0);
  report_deletion(1, 1, true);
  read_result(1, 1);
  detector_.check_missing_results({.cause = ResultsMissing::Cause::kRecovered}, true);
  EXPECT_NO_THROW(read_result(0, 4));
  EXPECT_NO_THROW(read_result(2, 4));
}

using OverlappingGenerationsKnownIssue = OverlappingGenerations;

/// Until generation 0 continues, the reader gets the same messages as in ForgottenEndOfThePreviousOneIsAGap.
TEST_F(OverlappingGenerationsKnownIssue, RetainedEndAfterTheNextStartIsNoGap) {
  read_result(0, 0);
  report_deletion(0, 0, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW({
                            read_result(1, 0);
                            read_result(0, 1, true);
                          }),
                          "results are missing");
}

/// The deletion has taken the last result of generation 0. The notice would be the same without that result.
TEST_F(OverlappingGenerationsKnownIssue, DeletedEndBehindALaterGenerationIsAGap) {
  read_result(0, 0);
  read_result(1, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(
                              {
                                report_deletion(1, 1, true);
                                read_result(1, 1, true);
                              },
                              Error),
                          "throws nothing");
}

}  // namespace
}  // namespace eagerpipe
