// I13 in a whole cluster, with the production failure detectors.
#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using ClusterCopySafetyTest = ScriptedClusterTest;

TEST_F(ClusterCopySafetyTest, OldDiskAndPowerLossBeforeTheFirstSyncLoseNoPartition) {
  schedule_.disk_latency = 100ms;
  add_stream(3, 1000);
  start_cluster();
  SimulatedNode& primary = get_holder(kSinkRole, 0);
  SimulatedNode& backup = get_holder(kSinkRole, 1);
  ASSERT_TRUE(wait_until([&] { return !backup.get_shard_statuses()[0]["log"].is_null(); }));
  ASSERT_EQ(backup.get_shard_statuses()[0]["log"]["sync_count"], 0);

  // The primary's disk is from before the first map, and the power loss takes the backup's first write.
  for (SimulatedNode* node : {&primary, &backup}) {
    node->stop(true);
    node->get_disk().logs[0].files = {{0, {}}};
    node->start();
  }
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(ClusterCopySafetyTest, ImpairedHolderSuppliesItsEntriesAfterTheSurvivorLosesItsDisk) {
  schedule_.port.rate_mbit_s = 20;
  add_stream(20, 100'000, 50ms);
  start_cluster();
  cluster_->start_load();
  // Without a consumer the results stay in the sink.
  cluster_->consumer.reset();
  simulation_.run_for(3s);
  SimulatedNode& primary = get_holder(kSinkRole, 0);
  SimulatedNode& backup = get_holder(kSinkRole, 1);
  const auto set_link_blocked = [&](bool is_blocked) {
    simulation_.get_fabric().set_blocked(primary.get_name(), backup.get_name(), is_blocked);
    simulation_.get_fabric().set_blocked(backup.get_name(), primary.get_name(), is_blocked);
  };

  set_link_blocked(true);
  ASSERT_TRUE(wait_until([&] { return get_map().sink_partitions[0].holders[1].state == HolderState::kBackfilling; }));
  simulation_.run_for(100ms);
  ASSERT_FALSE(cluster_->is_fully_replicated(kSinkRole));
  SimulatedNode& survivor = get_holder(kSinkRole, 0);
  survivor.stop(true);
  survivor.get_disk() = {};
  set_link_blocked(false);
  survivor.start();
  cluster_->start_consumer();
  EXPECT_TRUE(wait_for_all_results());
}

}  // namespace
}  // namespace eagerpipe::sim
