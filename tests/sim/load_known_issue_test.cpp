// Open defects of admission and failure detection. Each test asserts that its last check fails.
#include <gtest/gtest-spi.h>

#include "tests/ingress/ingress_fixture.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

using LoadKnownIssue = IngressFixture;

TEST_F(LoadKnownIssue, SoleSenderAboveTheIngressPortRateGetsABusyReply) {
  // 16 Mb/s for 10 s.
  add_stream(200, 100'000, 50ms);
  schedule_.shard_log_limit_bytes = 1U << 30;
  start_cluster();
  for (const char* name : {"ingress-0", "ingress-1", "ingress-2"}) {
    simulation_.get_fabric().set_port(name, 0, {.rate_mbit_s = 10});
  }
  cluster_->start_load();
  simulation_.run_for(10s);
  ASSERT_GT(history_->get_result_count(), 0);
  ASSERT_LT(history_->get_result_count(), 130);
  const uint64_t busy_reply_count = sum_status_field(kIngressRole, "busy_reply_count");
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(busy_reply_count, 0), "busy_reply_count");
}

TEST_F(LoadKnownIssue, PlannedMoveAvoidsANodeThatHasJustFailedSilently) {
  schedule_.roles[2].node_count = 2;
  add_stream(100, 1000, 50ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1s);
  const std::string source_name = get_hop(0).get_name();
  SimulatedNode& failed_node = cluster_->get_node(source_name == "stage0-0" ? "stage0-1" : "stage0-0");
  failed_node.set_paused(true);
  ASSERT_EQ(execute_request("drain_node", {{"name", source_name}}).status, ExitCode::kSuccess);
  simulation_.run_for(3s);
  const double stall_s = to_seconds(history_->get_max_stall());
  expect_timing_dependent_failure([&] { EXPECT_LT(stall_s, 0.5); });
}

TEST_F(LoadKnownIssue, NodeWithoutCpuTimeForTwoSecondsKeepsItsPartition) {
  add_stream(100, 1000, 50ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1s);
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  primary.set_paused(true);
  simulation_.run_for(2s);
  primary.set_paused(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_holder(kIngressRole, 0).get_name(), primary.get_name()), "primary");
}

}  // namespace
}  // namespace eagerpipe::sim
