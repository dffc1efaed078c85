// How a node that has failed gets partitions again.
#include <gmock/gmock.h>

#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

using testing::HasSubstr;

class ProbeTest : public ControlPlaneTest {
 protected:
  ProbeResult run_probe(double bytes_per_s, uint32_t required_peer_count = 2) {
    std::vector<ProbeResult> results;
    nodes.at("ingress-0")
        .shard.start_probe({{2, 3}, required_peer_count, bytes_per_s, 20ms},
                           [&](const ProbeResult& result) { results.push_back(result); });
    simulation.run_for(5s);
    EXPECT_EQ(results.size(), 1);
    return results.at(0);
  }

  void set_disk_faults(const DiskFaults& faults) { nodes.at("ingress-0").log_disk.set_faults(faults); }

  bool wait_for_partitions(Duration timeout) {
    return simulation.run_until([this] { return !is_first_ingress_replaced(); }, timeout);
  }

  void restart_controller() {
    get_process("controller").kill();
    start("controller");
  }

  void pause_first_ingress() {
    get_process("ingress-0").pause();
    simulation.run_for(3s);
    get_process("ingress-0").resume();
    ASSERT_TRUE(is_first_ingress_replaced());
  }
};

TEST_F(ProbeTest, MeasuresThePortRateAndReturnsItsBuffers) {
  const size_t used_bytes = nodes.at("ingress-1").shard.get_pool().get_used_bytes();
  const size_t port_count = nodes.at("ingress-0").config.bind_addresses.size();
  for (size_t index = 0; index < port_count; ++index) {
    simulation.get_fabric().set_port("ingress-0", index, {.rate_mbit_s = 80});
  }
  const double capacity = 10e6 * static_cast<double>(port_count);
  const ProbeResult result = run_probe(2 * capacity);
  EXPECT_THAT(result.limit, HasSubstr("its ports carry"));
  EXPECT_NEAR(result.bytes_per_s / capacity, 0.95, 0.1);
  EXPECT_LE(nodes.at("ingress-1").shard.get_pool().get_used_bytes(), used_bytes + BufferPool::kMaxBufferBytes);
}

TEST_F(ProbeTest, WritesMoreThanTheLogHoldsAndFindsASlowDisk) {
  EXPECT_GT(run_probe(25 * LogSettings::kMinShardLimitBytes).bytes_per_s, 10 * LogSettings::kMinShardLimitBytes);
  EXPECT_LE(disks["ingress-0"].log.get_total_bytes(), LogSettings::kMinShardLimitBytes);
  set_disk_faults({50ms});
  const ProbeResult result = run_probe(1e6);
  EXPECT_THAT(result.limit, HasSubstr("its disk writes"));
  EXPECT_NEAR(result.bytes_per_s, 0.3e6, 0.11e6);
  set_disk_faults({300ms});
  EXPECT_LT(run_probe(0).bytes_per_s, 100);
}

TEST_F(ProbeTest, NamesAnUnreachablePeer) {
  simulation.get_fabric().set_partitioned("ingress-0", "ingress-2", true);
  EXPECT_THAT(run_probe(0).limit, HasSubstr("it cannot reach ingress-2"));
  EXPECT_GT(run_probe(1e6, 1).bytes_per_s, 1e6);
}

TEST_F(ProbeTest, NodeGetsNoPartitionsFromAnyLeaderUntilItsDiskWorks) {
  pause_first_ingress();
  set_disk_faults({.is_full = true});
  EXPECT_FALSE(wait_for_partitions(400s));
  restart_controller();
  EXPECT_FALSE(wait_for_partitions(30s));
  set_disk_faults({});
  EXPECT_TRUE(wait_for_partitions(6s));
}

TEST_F(ProbeTest, FlappingNodeIsHeldDownForLongerEachTime) {
  for (const Duration duration : {10s, 20s, 40s}) {
    pause_first_ingress();
    EXPECT_FALSE(wait_for_partitions(duration));
    EXPECT_TRUE(wait_for_partitions(2s));
  }
}

TEST_F(ProbeTest, NewLeaderContinuesAHoldDownAndItsDoubling) {
  for (const Duration duration : {10s, 20s, 40s}) {
    pause_first_ingress();
    simulation.run_for(2s);
    restart_controller();
    EXPECT_FALSE(wait_for_partitions(duration - 2s));
    EXPECT_TRUE(wait_for_partitions(4s));
    restart_controller();
    simulation.run_for(10s);
  }
}

TEST_F(ProbeTest, NewLeaderContinuesAnImpairmentAndItsDoubling) {
  const auto set_partitioned = [this](bool is_partitioned) {
    for (const char* peer : {"ingress-1", "ingress-2"}) {
      simulation.get_fabric().set_partitioned("ingress-0", peer, is_partitioned);
    }
  };
  for (const Duration duration : {10s, 20s}) {
    set_partitioned(true);
    ASSERT_TRUE(simulation.run_until([this] { return is_first_ingress_replaced(); }, 5s));
    set_partitioned(false);
    restart_controller();
    EXPECT_FALSE(wait_for_partitions(duration - 1s));
    EXPECT_TRUE(wait_for_partitions(3s));
    simulation.run_for(10s);
  }
}

TEST_F(ProbeTest, NewLeaderDoesNotCountAnExpiredFailure) {
  for (int round = 0; round < 2; ++round) {
    pause_first_ingress();
    EXPECT_TRUE(wait_for_partitions(12s));
    simulation.run_for(kLoadControl.max_holder_exclusion + 1s);
    restart_controller();
    simulation.run_for(1s);
  }
}

class UnknownAttachmentTest : public ProbeTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(AbsentOrOtherFormat, UnknownAttachmentTest, testing::Values(0, 1));

TEST_P(UnknownAttachmentTest, NewLeaderProbesNodeWithoutPartitions) {
  pause_first_ingress();
  set_disk_faults({.is_full = true});
  simulation.run_for(2s);
  stored_map = {encode_map_update({}, get_map(), kNodeAudience, Bytes(GetParam(), 0))};
  restart_controller();
  EXPECT_FALSE(wait_for_partitions(30s));
  set_disk_faults({});
  EXPECT_TRUE(wait_for_partitions(6s));
}

TEST_F(ProbeTest, PairThatIsCutOffSharesNoPartitionUntilItPassesAProbe) {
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

TEST_F(ProbeTest, NoNodeIsImpairedWhileAllStartWithLateTimers) {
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

TEST_F(ProbeTest, OnlyARepeatedRestartIsHeldDown) {
  for (const bool is_repeated : {false, true}) {
    get_process("ingress-0").kill();
    simulation.run_for(1s);
    start("ingress-0");
    EXPECT_NE(wait_for_partitions(10s), is_repeated);
  }
}

TEST_F(ProbeTest, HeldDownNodeReplacesAFailedOneAtOnce) {
  pause_first_ingress();
  simulation.run_for(2s);
  get_process("ingress-1").kill();
  EXPECT_TRUE(wait_for_partitions(300ms));
}

}  // namespace
}  // namespace eagerpipe
