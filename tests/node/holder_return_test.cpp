// How a node that has failed gets partitions again.
#include <gmock/gmock.h>

#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

class HolderReturnTest : public ControlPlaneTest {
 protected:
  void set_disk_faults(const DiskFaults& faults) { nodes.at("ingress-0").log_disk.set_faults(faults); }

  bool wait_for_partitions(Duration timeout) {
    return simulation.run_until([this] { return !is_first_ingress_replaced(); }, timeout);
  }

  nlohmann::json list_impaired_nodes() { return execute_request("status").body["impaired_nodes"]; }

  void restart_controller() {
    get_process("controller").kill();
    start("controller");
    // A new leader may try a faulty node until the reports have shown the fault for a second.
    simulation.run_for(3s);
  }

  void pause_first_ingress() {
    get_process("ingress-0").pause();
    simulation.run_for(3s);
    get_process("ingress-0").resume();
    ASSERT_TRUE(is_first_ingress_replaced());
  }
};

TEST_F(HolderReturnTest, NodeKeepsNoPartitionsUnderAnyLeaderUntilItsDiskWorks) {
  pause_first_ingress();
  set_disk_faults({.is_full = true});
  // The trial fails at its first write.
  ASSERT_TRUE(simulation.run_until([this] { return list_impaired_nodes().contains("ingress-0"); }, 15s));
  ASSERT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 1s));
  EXPECT_FALSE(wait_for_partitions(400s));
  restart_controller();
  EXPECT_FALSE(wait_for_partitions(30s));
  set_disk_faults({});
  EXPECT_TRUE(wait_for_partitions(6s));
}

TEST_F(HolderReturnTest, FlappingNodeIsHeldDownForLongerEachTime) {
  for (const Duration duration : {10s, 20s, 40s}) {
    pause_first_ingress();
    EXPECT_FALSE(wait_for_partitions(duration));
    EXPECT_TRUE(wait_for_partitions(2s));
  }
}

TEST_F(HolderReturnTest, NodeThatIsCutOffFromItsRoleKeepsNoPartitionsUnderAnyLeader) {
  const auto set_partitioned = [this](bool is_partitioned) {
    for (const char* peer : {"ingress-1", "ingress-2"}) {
      simulation.get_fabric().set_partitioned("ingress-0", peer, is_partitioned);
    }
  };
  set_partitioned(true);
  ASSERT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 5s));
  EXPECT_FALSE(wait_for_partitions(200s));
  restart_controller();
  EXPECT_TRUE(list_impaired_nodes().contains("ingress-0"));
  EXPECT_FALSE(wait_for_partitions(30s));
  set_partitioned(false);
  EXPECT_TRUE(wait_for_partitions(6s));
}

TEST_F(HolderReturnTest, ExpiredFailureIsNoRecurrence) {
  for (int round = 0; round < 2; ++round) {
    pause_first_ingress();
    EXPECT_TRUE(wait_for_partitions(12s));
    simulation.run_for(161s);
  }
}

TEST_F(HolderReturnTest, PairThatIsCutOffSharesNoPartitionUntilItsPathWorks) {
  const auto is_paired = [this] {
    return std::ranges::any_of(get_map().ingress_partitions, [](const PartitionInfo& partition) {
      return partition.lists_copy({1, 0}) && partition.lists_copy({2, 0});
    });
  };
  simulation.get_fabric().set_partitioned("ingress-0", "ingress-1", true);
  ASSERT_TRUE(simulation.run_until(std::not_fn(is_paired), 7s));
  EXPECT_FALSE(is_first_ingress_replaced());
  EXPECT_TRUE(execute_request("status").body["impaired_nodes"].empty());
  restart_controller();
  EXPECT_FALSE(simulation.run_until(is_paired, 200s));
  simulation.get_fabric().heal();
  EXPECT_TRUE(simulation.run_until(is_paired, 8s));
}

TEST_F(HolderReturnTest, NoNodeIsImpairedWhileAllStartWithLateTimers) {
  const std::vector<std::string> names = {"controller", "ingress-0", "ingress-1", "ingress-2"};
  kill_nodes(names);
  start_nodes(names);
  for (size_t round = 0; round < 40; ++round) {
    get_process(names[round % names.size()]).pause();
    simulation.run_for(300ms);
    get_process(names[round % names.size()]).resume();
    const AdminReply reply = execute_request("status");
    EXPECT_TRUE(reply.status != ExitCode::kSuccess || reply.body.at("impaired_nodes").empty()) << round << reply.body;
  }
  EXPECT_EQ(execute_request("status").status, ExitCode::kSuccess);
  EXPECT_EQ(count_running_nodes(), names.size());
}

TEST_F(HolderReturnTest, OnlyARepeatedRestartIsHeldDown) {
  for (const bool is_repeated : {false, true}) {
    get_process("ingress-0").kill();
    simulation.run_for(1s);
    start("ingress-0");
    EXPECT_NE(wait_for_partitions(10s), is_repeated);
  }
}

TEST_F(HolderReturnTest, HeldDownNodeReplacesAFailedOneAtOnce) {
  pause_first_ingress();
  simulation.run_for(2s);
  get_process("ingress-1").kill();
  EXPECT_TRUE(wait_for_partitions(300ms));
}

}  // namespace
}  // namespace eagerpipe
