// Busy replies come when a resource is short, and only then, in virtual time.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class AdmissionTest : public IngressFixture {
 protected:
  uint64_t count_busy_replies() { return sum_status_field(kIngressRole, "busy_reply_count"); }
};

TEST_F(AdmissionTest, ShardWhoseLastStreamHasEndedOpensTheNextAtOnce) {
  add_stream(30, 10'000, 100ms);
  add_stream(1, 10'000, {}, 15s);
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_for_all_results(60s));
  EXPECT_EQ(count_busy_replies(), 0);
}

TEST_F(AdmissionTest, PausedBackupLeavesNoLimitBehind) {
  add_stream(12, 20'000, 100ms);
  add_stream(12, 20'000, 100ms);
  add_stream(1, 10'000, {}, 2200ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(1s);
  get_holder(kIngressRole, 1).set_paused(true);
  simulation_.run_for(1200ms);
  ASSERT_TRUE(history_->is_stream_complete(0) && history_->is_stream_complete(1));
  EXPECT_TRUE(wait_for_all_results(500ms));
}

TEST_F(AdmissionTest, NewStreamOpensDuringALastingOverload) {
  schedule_.roles[2].node_count = 1;
  schedule_.stages = {{.cost_ns_per_byte = 500}};
  schedule_.shard_log_limit_bytes = 1U << 30;
  // Twice the stage's capacity for 20 s.
  for (int index = 0; index < 20; ++index) {
    add_stream(200, 20'000, 100ms, index * 5ms);
  }
  add_stream(1, 1000, {}, 10s);
  start_cluster();
  cluster_->start_load();
  EXPECT_TRUE(poll_until([&] { return history_->is_stream_complete(20); }, 20s));
  EXPECT_GT(count_busy_replies(), 0);
  EXPECT_EQ(sum_status_field(kIngressRole, "discarded_bytes"), 0);
}

TEST_F(AdmissionTest, EstablishedStreamsAreRefusedOnlyOnceTheLogHasAbsorbedSeconds) {
  schedule_.roles[2].node_count = 2;
  schedule_.stages = {{.cost_ns_per_byte = 400}};
  schedule_.shard_log_limit_bytes = 1U << 30;
  // 80% of both nodes.
  for (int index = 0; index < 20; ++index) {
    add_stream(600, 20'000, 100ms, index * 5ms);
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(10s);
  cluster_->get_node("stage0-0").stop(false);
  simulation_.run_for(6s);
  EXPECT_EQ(count_busy_replies(), 0);
  EXPECT_TRUE(poll_until([&] { return count_busy_replies() > 0; }, 30s));
}

TEST_F(AdmissionTest, BulkTransfersThatEachFillOneCoreAreNoOverload) {
  schedule_.roles[2].node_count = 8;
  schedule_.stages = {{.cost_ns_per_byte = 100}};
  schedule_.shard_log_limit_bytes = 1U << 30;
  add_stream(400, 250'000);
  add_stream(400, 250'000);
  for (int index = 0; index < 8; ++index) {
    add_stream(5, 10'000, 100ms, index * 1s);
  }
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(poll_until([&] { return history_->is_complete(true); }, 60s));
  EXPECT_EQ(count_busy_replies(), 0);
}

}  // namespace
}  // namespace eagerpipe::sim
