// How one stream leaves a slow stage node, in virtual time.
#include <gmock/gmock.h>

#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

constexpr size_t kPortCount = 2;
constexpr double kFastRateMbitS = 200;
constexpr double kSlowRateMbitS = 5;

class SlowHopTest : public testing::Test {
 protected:
  /// Starts a stream that sends a chunk per `chunk_interval`.
  void start_stream(double stage_rate_mbit_s, int chunk_count, Duration chunk_interval) {
    for (int index = 0; index < chunk_count; ++index) {
      schedule_.streams.front().chunks.push_back({index * chunk_interval, chunk_bytes_});
    }
    history_.emplace(simulation_, schedule_);
    cluster_.emplace(simulation_, schedule_, *history_);
    set_stage_port_rate(stage_rate_mbit_s);
    ASSERT_TRUE(cluster_->create_consumer());
    cluster_->start_load();
  }

  void set_port_rate(const std::string& node_name, double rate_mbit_s) {
    for (size_t port_index = 0; port_index < kPortCount; ++port_index) {
      simulation_.get_fabric().set_port(node_name, port_index, {.rate_mbit_s = rate_mbit_s});
    }
  }

  void set_stage_port_rate(double rate_mbit_s) {
    for (const char* name : {"stage0-0", "stage0-1", "stage0-2"}) {
      set_port_rate(name, rate_mbit_s);
    }
  }

  /// Those that have `stream_count` streams.
  std::vector<SimulatedNode*> list_nodes(int stream_count, std::string_view role = "stage0") {
    std::vector<SimulatedNode*> nodes;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_role() == role && node.get_shard_statuses().front()["role"]["stream_count"] == stream_count) {
        nodes.push_back(&node);
      }
    }
    return nodes;
  }

  SimulatedNode& get_hop() { return *list_nodes(1).at(0); }

  int count_reroutes() { return sum_ingress_counter("reroute_count"); }

  int sum_ingress_counter(const std::string& name) {
    int count = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      count += node.get_role() == kIngressRole ? node.get_shard_statuses().front()["role"].at(name).get<int>() : 0;
    }
    return count;
  }

  void wait_for_results() {
    EXPECT_TRUE(simulation_.run_until([this] { return history_->is_complete(true); }, 60s));
    EXPECT_EQ(history_->get_violation(), "");
  }

  Schedule schedule_{.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 3}, {"sink", 2}},
                     .stages = {{}},
                     .partition_count = 1,
                     .port_count = kPortCount,
                     .port = {.rate_mbit_s = kFastRateMbitS},
                     .shard_log_limit_bytes = 1U << 30,
                     .tap_count = 1,
                     .streams = {{"stream"}}};
  uint32_t chunk_bytes_ = 1'000'000;
  Simulation simulation_{1};
  VirtualTimeLogger logger_{simulation_, spdlog::level::off};
  std::optional<History> history_;
  std::optional<Cluster> cluster_;
};

TEST_F(SlowHopTest, BulkStreamOnEquallySlowNodesIsReroutedAtMostOnce) {
  start_stream(kSlowRateMbitS, 25, 0s);
  wait_for_results();
  EXPECT_LE(count_reroutes(), 1);
}

TEST_F(SlowHopTest, StreamWithLittleLoadLeavesASecondSlowNode) {
  start_stream(kFastRateMbitS, 40, 500ms);
  for (int fault_index = 0; fault_index < 2; ++fault_index) {
    simulation_.run_for(2s);
    const std::string node_name = get_hop().get_name();
    set_port_rate(node_name, kSlowRateMbitS);
    simulation_.run_for(6s);
    EXPECT_NE(get_hop().get_name(), node_name);
    EXPECT_EQ(count_reroutes() + sum_ingress_counter("move_count"), fault_index + 1);
    set_port_rate(node_name, kFastRateMbitS);
  }
  wait_for_results();
  EXPECT_EQ(count_reroutes() + sum_ingress_counter("move_count"), 2);
}

TEST_F(SlowHopTest, ChunkThatIsSlowOnEveryHopIsNotRestartedForever) {
  start_stream(kFastRateMbitS, 2, 3s);
  simulation_.run_for(2s);
  set_stage_port_rate(1);
  wait_for_results();
  EXPECT_EQ(count_reroutes(), 1);
}

}  // namespace
}  // namespace eagerpipe::sim
