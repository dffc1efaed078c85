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

}  // namespace
}  // namespace eagerpipe
