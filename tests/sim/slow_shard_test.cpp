#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using SlowShardTest = ScriptedClusterTest;

TEST_F(SlowShardTest, NodeIsReplacedIfItsOnlyLoadedShardIsSlowAndFull) {
  schedule_.roles[1].shard_count = 2;
  schedule_.stages = {{.snapshot_bytes = 300'000, .cost_ns_per_byte = 200}};
  for (int index = 0; index < 6; ++index) {
    add_stream(10, 500'000);
  }
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(700ms);
  const std::string name = get_holder(kIngressRole, 1).get_name();
  cluster_->get_node(name).set_disk_faults({.write_delay = 540ms});
  simulation_.run_for(4s);
  EXPECT_TRUE(execute_request("status").body["impaired_nodes"].contains(name));
  EXPECT_TRUE(wait_for_all_results(6s));
}

}  // namespace
}  // namespace eagerpipe::sim
