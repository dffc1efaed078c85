// What a new ingress primary knows about the routes of its streams, in virtual time.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

/// The value of `field` by stream name.
std::map<std::string, nlohmann::json> read_stream_field(SimulatedNode& ingress, const std::string& field) {
  std::map<std::string, nlohmann::json> values;
  for (const nlohmann::json& streams : ingress.send_role_request("streams", nlohmann::json::object())) {
    for (const nlohmann::json& stream : streams) {
      values[stream.at("name")] = stream.at(field);
    }
  }
  return values;
}

// A new choice of hops could include a node whose failure is not yet detected (P3).
TEST(RouteHintTest, StreamsKeepTheirHopsIfThePrimaryChangesBeforeTheirFirstCheckpoint) {
  constexpr int kStreamCount = 30;
  Schedule schedule{.roles = {{"controller", 1}, {"ingress", 3}, {"stage0", 3}, {"stage1", 3}, {"sink", 2}},
                    .stages = {{}, {}},
                    .partition_count = 1,
                    .port_count = 1,
                    .shard_log_limit_bytes = 1U << 30,
                    .tap_count = 1};
  for (int index = 0; index < kStreamCount; ++index) {
    schedule.streams.push_back({"stream-" + std::to_string(index)});
    schedule.streams.back().chunks = {{0s, 1000}, {1s, 1000}, {10s, 1000}};
  }
  Simulation simulation(1);
  const VirtualTimeLogger logger(simulation, spdlog::level::off);
  History history(simulation, schedule);
  Cluster cluster(simulation, schedule, history);
  const auto find_primary = [&] {
    return std::ranges::find_if(cluster.get_nodes(), [](SimulatedNode& node) {
      return node.get_role() == kIngressRole && read_stream_field(node, "route").size() == kStreamCount;
    });
  };
  ASSERT_TRUE(cluster.create_consumer());
  // This node gets no stream, so a new choice of hops would prefer it.
  SimulatedNode& late_node = *std::ranges::find(cluster.get_nodes(), "stage0-0", &SimulatedNode::get_name);
  late_node.stop(false);
  simulation.run_for(1s);
  cluster.start_load();
  simulation.run_for(300ms);
  late_node.start();
  simulation.run_for(600ms);
  ASSERT_NE(find_primary(), cluster.get_nodes().end());
  ASSERT_THAT(read_stream_field(*find_primary(), "checkpoint_count"), testing::Each(testing::Pair(testing::_, 0)));
  const auto expected_routes = read_stream_field(*find_primary(), "route");

  find_primary()->stop(false);
  simulation.run_for(3s);
  ASSERT_NE(find_primary(), cluster.get_nodes().end());
  EXPECT_THAT(read_stream_field(*find_primary(), "result_count"), testing::Each(testing::Pair(testing::_, 2)));
  EXPECT_EQ(read_stream_field(*find_primary(), "route"), expected_routes);
  EXPECT_TRUE(simulation.run_until([&] { return history.is_complete(true); }, 60s));
  EXPECT_EQ(history.get_violation(), "");
}

}  // namespace
}  // namespace eagerpipe::sim
