#include <gtest/gtest-spi.h>

#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

using KnownIssue = IngressFixture;

TEST_F(KnownIssue, StreamWhoseStateTakesMostOfTheLogFinishes) {
  // A new checkpoint must fit beside the previous one.
  schedule_.stages = {{.snapshot_bytes = 4'000'000, .has_growing_snapshot = true}};
  add_stream(60, 200'000, 100ms);
  start_cluster();
  cluster_->start_load();
  const bool is_finished = poll_until([&] { return history_->is_complete(true); }, 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished), "is_finished");
}

}  // namespace
}  // namespace eagerpipe::sim
