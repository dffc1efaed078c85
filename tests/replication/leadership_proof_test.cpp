#include <gtest/gtest.h>

#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

/// Node 0 is the primary, and node 1 its backup.
class LeadershipProofTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.wait_until_fully_replicated()); }

  bool prove_leadership(NodeId node) {
    request_time_ = cluster_.get_process(node).log->request_leadership_proof(0);
    return wait_for_proof(node);
  }

  bool wait_for_proof(NodeId node) {
    return cluster_.get_simulation().run_until(
        [&] { return cluster_.get_client(node).get_proof_time() >= request_time_; }, 5s);
  }

  LogCluster cluster_{1, 3, 1};
  TimePoint request_time_;
};

TEST_F(LeadershipProofTest, ReplacedPrimaryGetsNoneWithItsOldMap) {
  EXPECT_TRUE(prove_leadership(0));
  cluster_.assign(0, {cluster_.make_holder(1), cluster_.make_holder(2, HolderState::kBackfilling)});
  cluster_.deliver_map(1);
  cluster_.deliver_map(2);
  EXPECT_FALSE(prove_leadership(0));
  EXPECT_TRUE(prove_leadership(1));
}

TEST_F(LeadershipProofTest, LeaderAnswersForAFailedBackupOnlyAfterTheRequest) {
  cluster_.stop_node(1, true);
  LogProcess& primary = cluster_.get_process(0);
  auto map = std::make_shared<ClusterMap>(primary.map.get());
  ++map->version;
  map->nodes[1].state = NodeState::kDown;
  primary.map.update(map);
  primary.map.set_confirmation_time(primary.process.get_time() - 1ms);
  EXPECT_FALSE(prove_leadership(0));
  primary.map.set_confirmation_time(primary.process.get_time());
  EXPECT_TRUE(wait_for_proof(0));
}

}  // namespace
}  // namespace eagerpipe
