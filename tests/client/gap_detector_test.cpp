#include "client/gap_detector.h"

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

}  // namespace
}  // namespace eagerpipe
