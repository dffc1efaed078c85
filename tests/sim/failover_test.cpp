// Failures of a primary while no controller can change the map.
#include <tuple>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

enum class Fault : uint8_t { kCrash, kSilence, kCutOffFromFollowers };

class ElectedPrimaryTest : public ScriptedClusterTest,
                           public testing::WithParamInterface<std::tuple<std::string_view, Fault, Duration>> {};

TEST_P(ElectedPrimaryTest, StreamContinuesWithoutEtcd) {
  const auto& [role, fault, max_stall] = GetParam();
  add_stream(600, 1000, 20ms);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(2s);
  cluster_->get_store().set_available(false);
  SimulatedNode& primary = get_holder(role, 0);
  if (fault == Fault::kCrash) {
    primary.stop(false);
  } else if (fault == Fault::kSilence) {
    primary.set_paused(true);
  } else {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (&node != &primary && node.get_role() == role) {
        simulation_.get_fabric().set_partitioned(primary.get_name(), node.get_name(), true);
      }
    }
  }
  EXPECT_TRUE(wait_for_all_results());
  EXPECT_LT(history_->get_max_stall() / 1ms, max_stall / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Faults, ElectedPrimaryTest,
                         testing::Values(std::tuple(kIngressRole, Fault::kCrash, 500ms),
                                         std::tuple(kSinkRole, Fault::kCrash, 500ms),
                                         std::tuple(kIngressRole, Fault::kSilence, 1500ms),
                                         std::tuple(kSinkRole, Fault::kSilence, 1500ms),
                                         std::tuple(kIngressRole, Fault::kCutOffFromFollowers, 5s),
                                         std::tuple(kSinkRole, Fault::kCutOffFromFollowers, 10s)));

class IdleReaderFailoverTest : public ScriptedClusterTest, public testing::WithParamInterface<bool> {};

// The reader has stopped following the map, and pings rarely. The parameter says whether etcd works.
TEST_P(IdleReaderFailoverTest, LeavesASilentPrimary) {
  add_stream(2, 1000, 25s);
  start_cluster();
  cluster_->start_load();
  simulation_.run_for(25s - 10ms);
  cluster_->get_store().set_available(GetParam());
  get_holder(kSinkRole, 0).set_paused(true);
  EXPECT_TRUE(wait_for_all_results(1500ms));
}

INSTANTIATE_TEST_SUITE_P(Etcd, IdleReaderFailoverTest, testing::Bool());

}  // namespace
}  // namespace eagerpipe::sim
