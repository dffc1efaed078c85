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
  detector.record_result(make_result(5));
  detector.check_missing_results({.stream = {.tenant = "globex"}}, false);
  EXPECT_THROW(detector.check_missing_results({.stream = {.tenant = "acme"}}, false), Error);
  EXPECT_THROW(detector.check_missing_results({.stream = {.tenant = "globex"}}, true), Error);
}

/// Follows one stream name. A generation's stream identifier is its number.
class FilteredGapDetector : public testing::Test {
 protected:
  void read_result(uint32_t generation, uint64_t sequence, bool is_last = false) {
    detector_.record_result(
        {.stream = {"acme", "site", generation}, .sequence = sequence, .is_last = is_last, .stream_id = generation});
  }

  /// `prefixes` has each generation that the sink remembers.
  bool is_gap(std::vector<DeletedPrefix> prefixes, const std::string& tenant = "acme", PartitionId partition = 0) {
    try {
      detector_.check_missing_results(
          {.cursor = {partition}, .stream = {tenant}, .deleted_prefixes = std::move(prefixes)}, true);
      return false;
    } catch (const Error&) {
      return true;
    }
  }

  GapDetector detector_{true};
};

TEST_F(FilteredGapDetector, OnlyADeletionOfUnreadResultsIsAGap) {
  EXPECT_FALSE(is_gap({}));
  EXPECT_FALSE(is_gap({{0, 0}}));
  EXPECT_TRUE(is_gap({{0, 1}}));
  read_result(0, 0);
  read_result(0, 1);
  EXPECT_FALSE(is_gap({{0, 2}}));
  EXPECT_TRUE(is_gap({{0, 3}}));
}

TEST_F(FilteredGapDetector, DeletedPieceIsAGap) {
  EXPECT_TRUE(is_gap({{0, 0, 1}}));
  detector_.record_result({.stream = {"acme"}, .is_partial = true});
  EXPECT_FALSE(is_gap({{0, 0, 1}}));
  EXPECT_TRUE(is_gap({{0, 0, 2}}));
}

TEST_F(FilteredGapDetector, DeletionBeforeTheReadIsItsStart) {
  detector_.check_missing_results({.stream = {"acme"}, .deleted_prefixes = {{1, 2}, {0, 5}}}, false);
  EXPECT_FALSE(is_gap({{1, 2}, {0, 5}}));
  EXPECT_TRUE(is_gap({{1, 2}, {0, 6}}));
}

TEST_F(FilteredGapDetector, DeletedEndBehindALaterGenerationIsAGap) {
  read_result(1, 0);
  EXPECT_TRUE(is_gap({{1, 1}, {0, 2}}));
  read_result(0, 0);
  EXPECT_FALSE(is_gap({{1, 1}, {0, 1}}));
  EXPECT_TRUE(is_gap({{1, 1}, {0, 2}}));
}

TEST_F(FilteredGapDetector, RetainedEndAfterTheNextStartIsNoGap) {
  read_result(0, 0);
  EXPECT_FALSE(is_gap({{1, 0}, {0, 1}}));
}

TEST_F(FilteredGapDetector, ForgottenGenerationIsAGapUnlessItsEndWasRead) {
  read_result(0, 0);
  EXPECT_TRUE(is_gap({{1, 0}}));
  read_result(0, 1, true);
  EXPECT_FALSE(is_gap({{1, 0}}));
}

TEST_F(FilteredGapDetector, DeletionOfAnotherTenantOrPartitionSaysNothingAboutTheStream) {
  read_result(0, 0);
  EXPECT_FALSE(is_gap({}, "globex"));
  EXPECT_FALSE(is_gap({}, "acme", 1));
}

TEST_F(FilteredGapDetector, StreamThatARecoveryHasRemovedIsNoGapOfADeletion) {
  read_result(0, 0);
  detector_.check_missing_results({.cause = ResultsMissing::Cause::kRecovered}, true);
  EXPECT_FALSE(is_gap({}));
}

}  // namespace
}  // namespace eagerpipe
