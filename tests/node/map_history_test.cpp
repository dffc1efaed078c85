#include <gmock/gmock.h>

#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;

class MapHistoryTest : public ControlPlaneTest {
 protected:
  /// The controller returns with an empty disk, and finds `updates` in its store.
  void restore_store(const std::vector<Bytes>& updates) {
    get_process("controller").kill();
    stored_map = updates;
    disks["controller"] = {};
    start("controller");
  }

  ExitCode create_and_wait(const std::string& name) {
    return execute_request("create_consumer", {{"name", name}}).status;
  }

  std::vector<std::string> list_consumers(const std::string& node_name = "ingress-2") {
    std::vector<std::string> names;
    for (const ConsumerInfo& consumer : nodes.at(node_name).agent.get_map()->consumers) {
      names.push_back(consumer.name);
    }
    return names;
  }
};

TEST_F(MapHistoryTest, EditsBeforeAndDuringARestoreOfTheStoreSurvive) {
  const std::vector<Bytes> backup = stored_map;
  ASSERT_EQ(create_and_wait("before"), ExitCode::kSuccess);
  restore_store(backup);
  int attempt_count = 1;
  for (; create_and_wait("during") != ExitCode::kSuccess; ++attempt_count) {
    ASSERT_LT(attempt_count, 1000);
    simulation.run_for(1ms);
  }
  EXPECT_GT(attempt_count, 1);
  simulation.run_for(3s);
  EXPECT_THAT(list_consumers(), ElementsAre("before", "during"));
}

TEST_F(MapHistoryTest, EditIsAcknowledgedOnceMostHoldersHaveSavedIt) {
  nodes.at("ingress-0").map_disk.set_faults({.write_delay = 1s});
  nodes.at("ingress-1").map_disk.set_faults({.write_delay = 60s});
  const TimePoint start_time = get_process("controller").get_time();
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  EXPECT_GE(get_process("controller").get_time() - start_time, 1s);
}

TEST_F(MapHistoryTest, LeaderWithAnOldStoreWaitsForAHolderThatHasTheEdit) {
  const std::vector<Bytes> backup = stored_map;
  get_process("ingress-2").kill();
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  for (const char* name : {"ingress-0", "ingress-1"}) {
    get_process(name).kill();
  }
  // This node has forgotten the edit, so it must not complete a quorum.
  disks["ingress-1"] = {};
  restore_store(backup);
  start("ingress-1");
  start("ingress-2");
  simulation.run_for(40s);
  EXPECT_EQ(stored_map, backup);
  EXPECT_EQ(create_and_wait("other"), ExitCode::kUnavailable);
  EXPECT_THAT(execute_request("status").body["problems"].dump(), testing::HasSubstr("waits for more ingress"));
  start("ingress-0");
  simulation.run_for(1s);
  EXPECT_THAT(list_consumers(), ElementsAre("reader"));
}

TEST_F(MapHistoryTest, OperatorEndsTheWaitForHolders) {
  for (const char* name : {"ingress-0", "ingress-1"}) {
    get_process(name).kill();
  }
  restore_store(std::vector(stored_map));
  simulation.run_for(1s);
  EXPECT_EQ(execute_request("recover").status, ExitCode::kUnavailable);
  simulation.run_for(3s);
  EXPECT_EQ(create_and_wait("reader"), ExitCode::kUnavailable);
  EXPECT_EQ(execute_request("recover", nlohmann::json::object(), 40s).body["is_map_restored"], true);
  EXPECT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
}

TEST_F(MapHistoryTest, VersionOfAMapThatOnlyAnAbsentNodeHasIsNotUsedAgain) {
  const std::vector<Bytes> backup = stored_map;
  for (const char* name : {"ingress-1", "ingress-2"}) {
    simulation.get_fabric().set_partitioned("controller", name, true);
  }
  for (int index = 0; index < 20; ++index) {
    create_consumer("unacknowledged" + std::to_string(index));
  }
  simulation.run_for(100ms);
  const ClusterMap abandoned_map = *nodes.at("ingress-0").agent.get_map();
  ASSERT_EQ(abandoned_map.consumers.size(), 20U);
  for (const char* name : {"controller", "ingress-0", "ingress-1", "ingress-2"}) {
    get_process(name).kill();
  }
  simulation.get_fabric().heal();
  start("ingress-1");
  start("ingress-2");
  restore_store(backup);
  simulation.run_for(3s);
  const AdminReply reply = execute_request("create_consumer", {{"name", "reader"}});
  ASSERT_EQ(reply.status, ExitCode::kSuccess);
  EXPECT_GT(reply.body["id"], abandoned_map.version);
  start("ingress-0");
  simulation.run_for(3s);
  EXPECT_THAT(list_consumers("ingress-0"), ElementsAre("reader"));
  EXPECT_EQ(*nodes.at("ingress-0").agent.get_map(), get_map());
}

TEST_F(MapHistoryTest, VersionsIncreaseAfterARestoreOfEveryDisk) {
  const std::vector<Bytes> backup = stored_map;
  const std::map<std::string, NodeDisks> disk_backups = disks;
  uint64_t max_version = 0;
  for (int round = 0; round < 8; ++round) {
    for (auto& [name, node] : nodes) {
      node.process.kill();
    }
    nodes.clear();
    stored_map = backup;
    disks = disk_backups;
    for (const auto& [name, disk] : disk_backups) {
      start(name);
    }
    simulation.run_for(3s);
    const AdminReply reply = execute_request("create_consumer", {{"name", "reader"}});
    ASSERT_EQ(reply.status, ExitCode::kSuccess);
    EXPECT_GT(reply.body["id"], max_version);
    max_version = get_map().version;
  }
}

TEST_F(MapHistoryTest, MapThatALeaderMadeWithoutAnyHolderYieldsToTheRealOne) {
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  for (const char* name : {"ingress-0", "ingress-1", "ingress-2"}) {
    get_process(name).kill();
  }
  restore_store({});
  for (const char* name : {"decode-0", "decode-1", "decode-2"}) {
    start(name);
  }
  simulation.run_for(3s);
  restore_store(std::vector(stored_map));
  simulation.run_for(3s);
  ASSERT_EQ(nodes.at("decode-0").agent.get_map()->nodes.size(), 4U);
  for (const char* name : {"ingress-0", "ingress-1", "ingress-2"}) {
    start(name);
  }
  simulation.run_for(5s);
  EXPECT_THAT(list_consumers("decode-0"), ElementsAre("reader"));
}

}  // namespace
}  // namespace eagerpipe
