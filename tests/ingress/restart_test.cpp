// After a start from disks, ingress compares an open stream's position with the sink's before it takes a chunk.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

class IngressRestartTest : public IngressFixture {
 protected:
  void restart_cluster(const std::function<void()>& edit_disks = [] {}) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.stop(false);
    }
    edit_disks();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.start();
    }
  }
};

TEST_F(IngressRestartTest, IdleStreamTakesNoStageMemoryUntilItsNextChunk) {
  add_stream(2, 100'000, 60s);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(40s);
  ASSERT_EQ(describe_stream()["checkpoint_count"], 1);

  restart_cluster();
  simulation_.run_for(15s);
  ASSERT_EQ(describe_stream()["state"], "open");
  EXPECT_EQ(sum_status_field("stage0", "stream_count"), 0);
  EXPECT_TRUE(wait_for_all_results(7s));
}

TEST_F(IngressRestartTest, IdleStreamCanBeClosed) {
  add_stream(2, 100'000, 1h);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(40s);
  cluster_->taps.clear();
  // The history would reject the result of a last chunk that no tap has sent.
  cluster_->consumer.reset();

  restart_cluster();
  simulation_.run_for(15s);
  send_stream_request("close_stream");
  EXPECT_TRUE(poll_until([&] { return describe_stream()["state"] == "finished"; }, 2s));
}

TEST_F(IngressRestartTest, StreamWhoseCheckpointIsAheadOfTheSinkAcceptsNoChunk) {
  add_stream(2, 100'000, 45s, 2s);
  start_cluster();
  cluster_->start_load();
  cluster_->consumer.reset();
  simulation_.run_for(1s);
  SimulatedNode* const holders[] = {&get_holder(kSinkRole, 0), &get_holder(kSinkRole, 1)};
  const std::array old_logs{holders[0]->get_disk().logs, holders[1]->get_disk().logs};
  simulation_.run_for(39s);
  ASSERT_EQ(describe_stream()["checkpoint_count"], 1);

  history_->permit_loss(kSinkRole);
  restart_cluster([&] {
    holders[0]->get_disk().logs = old_logs[0];
    holders[1]->get_disk().logs = old_logs[1];
  });
  simulation_.run_for(20s);
  const nlohmann::json stream = describe_stream();
  ASSERT_TRUE(stream["problem"].get<std::string>().starts_with("data was lost")) << stream;
  EXPECT_EQ(stream["accepted_count"], 1);
  const nlohmann::json status = get_holder(kIngressRole, 0).get_shard_statuses()[0]["role"];
  ASSERT_EQ(status["stalled_streams"].size(), 1);
  EXPECT_EQ(status["stalled_streams"][0]["reason"], stream["problem"]);

  history_->permit_abort(0);
  send_stream_request("abort_stream");
  EXPECT_TRUE(poll_until([&] { return describe_stream()["state"] == "finished"; }));
}

TEST_F(IngressRestartTest, StreamThatAFullSinkHasNeverTakenContinues) {
  StreamPlan& stream = add_stream(3, 10'000, {}, 10s);
  stream.tenant = "other";
  stream.chunks.back().due_time = 25s;
  add_stream(45, 100'000, 50ms).tenant = "other";
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(15s);
  ASSERT_EQ(describe_stream("stream0", "other")["accepted_count"], 2);
  ASSERT_EQ(describe_stream("stream0", "other")["result_count"], 0);

  restart_cluster();
  simulation_.run_for(15s);
  EXPECT_EQ(describe_stream("stream0", "other")["accepted_count"], 3) << describe_stream("stream0", "other");
}

}  // namespace
}  // namespace eagerpipe::sim
