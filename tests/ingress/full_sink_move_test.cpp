// A stream that waits for a consumer can take no checkpoint, and must still leave a stage node.
#include "tests/ingress/ingress_fixture.h"

namespace eagerpipe::sim {
namespace {

using FullSinkMoveTest = IngressFixture;

TEST_F(FullSinkMoveTest, DrainEnds) {
  add_stream(100, 100'000, 50ms).tenant = "other";
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(20s);
  const nlohmann::json stream =
      get_holder(kIngressRole, 0).send_role_request("streams", nlohmann::json::object()).front().at(0);
  ASSERT_EQ(stream["problem"], "the sink's log is full");
  SimulatedNode& hop = cluster_->get_node(get_map().nodes[stream["route"][0].get<size_t>()].name);
  const auto has_stream = [&] { return hop.send_role_request("status", {}).front().at("stream_count") != 0; };
  ASSERT_TRUE(has_stream());

  execute_request("drain_node", {{"name", hop.get_name()}});
  EXPECT_TRUE(poll_until([&] { return !has_stream(); }, 10s));
  EXPECT_FALSE(poll_until(has_stream, 10s));

  ASSERT_TRUE(cluster_->start_other_consumers());
  EXPECT_TRUE(poll_until([&] { return history_->is_complete(true); }, 120s));
}

}  // namespace
}  // namespace eagerpipe::sim
