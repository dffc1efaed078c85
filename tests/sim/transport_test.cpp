#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

/// The parameter is the host that listens at the address which the map lists for node stage0-0.
class WrongAddressTest : public ScriptedClusterTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(Listeners, WrongAddressTest, testing::Values("stage1-0.0", "sink-0.0"));

TEST_P(WrongAddressTest, NoRouteSkipsAStage) {
  schedule_.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 2}, {"stage1", 1}, {"sink", 2}};
  schedule_.stages = {{.forwards_input = true}, {}};
  for (int index = 0; index < 20; ++index) {
    add_stream(3, 1000, 100ms);
  }
  start_cluster([](NodeConfig& config) {
    if (config.name == "stage0-0") {
      config.advertised_addresses.front().host = GetParam();
    }
  });
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results(10s));
}

using ReplayMemoryTest = ScriptedClusterTest;

TEST_F(ReplayMemoryTest, ManyStreamsThatReadTheLogAtOnceStayWithinTheBufferLimit) {
  schedule_.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 1}, {"sink", 2}};
  schedule_.stages = {{}};
  schedule_.shard_log_limit_bytes = 256U << 20;
  for (int index = 0; index < 200; ++index) {
    add_stream(1, 250'000);
  }
  start_cluster([](NodeConfig& config) {
    config.transfer_buffer_limit_bytes = config.role == kIngressRole ? BufferPool::kMinLimitBytes : 256U << 20;
  });
  cluster_->get_node("stage0-0").stop(false);
  cluster_->start_load();
  simulation_.run_for(3s);
  cluster_->get_node("stage0-0").start();
  simulation_.get_fabric().set_port("stage0-0", 0, {.rate_mbit_s = 100});
  EXPECT_TRUE(wait_for_all_results());
  EXPECT_FALSE(get_holder(kIngressRole, 0).has_exceeded_buffer_limit());
}

}  // namespace
}  // namespace eagerpipe::sim
