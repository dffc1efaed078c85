#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "controller/map_clock.h"
#include "tests/node/control_plane_fixture.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const std::vector<std::string> kOldHolders = {"ingress-0", "ingress-1", "ingress-2"};
const std::vector<std::string> kNewHolders = {"ingress-3", "ingress-4", "ingress-5"};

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

  std::string get_problems() { return execute_request("status").body["problems"].dump(); }

  /// The store and the controller lose their disks, and `names` start before the nodes that have the map.
  void start_new_map(const std::vector<std::string>& names) {
    kill_nodes(kOldHolders);
    restore_store({});
    start_nodes(names);
    simulation.run_for(3s);
    // A second term takes its versions from the clock.
    restore_store(std::vector(stored_map));
    simulation.run_for(3s);
  }

  /// Edits the map on the disk of a stopped node.
  void edit_saved_map(const std::string& name, const std::function<void(ClusterMap&)>& edit) {
    SimulatedDisk disk(simulation.add_process("editor"), disks[name].map);
    SavedMap saved_map(disk, kClusterId);
    const auto map = std::make_shared<ClusterMap>(*saved_map.get());
    edit(*map);
    saved_map.save(map);
    simulation.run_for(100ms);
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

TEST_F(MapHistoryTest, NewMapWithHoldersAndAHigherVersionYieldsToTheMapWithData) {
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  start_new_map(kNewHolders);
  ASSERT_GT(nodes.at("ingress-3").agent.get_map()->version, get_map().version);
  start_nodes(kOldHolders);
  simulation.run_for(5s);
  for (const char* name : {"controller", "ingress-0", "ingress-3"}) {
    EXPECT_THAT(list_consumers(name), ElementsAre("reader")) << name;
  }
  EXPECT_EQ(count_running_nodes(), 7);
  EXPECT_EQ(get_problems(), "[]");
}

TEST_F(MapHistoryTest, WipedNodeServesUnderItsRealIdentifierAfterANewMapGaveItAnother) {
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  get_process("ingress-2").kill();
  disks["ingress-2"] = {};
  start_new_map({"ingress-2", "reassembly-0", "reassembly-1"});
  start_nodes({"ingress-0", "ingress-1"});
  simulation.run_for(30s);
  EXPECT_GT(get_map().count_copies(3), 0U);
  for (const PartitionInfo& partition : get_map().ingress_partitions) {
    EXPECT_TRUE(partition.state == PartitionState::kActive && partition.has_complete_backup());
  }
}

TEST_F(MapHistoryTest, MapWithoutHoldersTakesNoRequest) {
  start_new_map({"decode-0", "decode-1", "decode-2"});
  EXPECT_EQ(create_and_wait("reader"), ExitCode::kUnavailable);
  EXPECT_EQ(execute_request("revoke_credential", {{"id", "0123456789abcdef"}}).status, ExitCode::kUnavailable);
  EXPECT_EQ(execute_request("list_consumers").status, ExitCode::kUnavailable);
  start_nodes(kOldHolders);
  simulation.run_for(5s);
  EXPECT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
}

TEST_F(MapHistoryTest, OfTwoMapsWithDataNeitherReplacesTheOtherUntilTheOperatorChooses) {
  ASSERT_EQ(create_and_wait("old"), ExitCode::kSuccess);
  start_new_map(kNewHolders);
  ASSERT_EQ(create_and_wait("new"), ExitCode::kSuccess);
  start_nodes(kOldHolders);
  simulation.run_for(10s);
  EXPECT_THAT(list_consumers("ingress-0"), ElementsAre("old"));
  EXPECT_THAT(list_consumers("ingress-3"), ElementsAre("new"));
  EXPECT_THAT(get_problems(), HasSubstr("ingress-0, ingress-1, ingress-2"));
  EXPECT_EQ(create_and_wait("third"), ExitCode::kUnavailable);

  kill_nodes(kNewHolders);
  restore_store({});
  simulation.run_for(5s);
  EXPECT_EQ(create_and_wait("third"), ExitCode::kSuccess);
  EXPECT_THAT(list_consumers("controller"), ElementsAre("old", "third"));
}

TEST_F(MapHistoryTest, AbandonedMapOfALeaderWhoseClockWasAheadLosesToAcknowledgedEdits) {
  ASSERT_EQ(create_and_wait("before"), ExitCode::kSuccess);
  simulation.run_for(1s);
  kill_nodes({"controller", "ingress-0"});
  edit_saved_map("ingress-0", [](ClusterMap& map) { map.version = uint64_t{1} << 52; });
  restore_store(std::vector(stored_map));
  simulation.run_for(5s);
  ASSERT_EQ(create_and_wait("after"), ExitCode::kSuccess);
  start("ingress-0");
  simulation.run_for(5s);
  for (const std::string& name : kOldHolders) {
    EXPECT_THAT(list_consumers(name), ElementsAre("before", "after")) << name;
  }
}

TEST_F(MapHistoryTest, RestoredMapFollowsTheAbandonedRunAfterAClockWasAhead) {
  const auto get_version = [this] { return nodes.at("ingress-2").agent.get_map()->version; };
  kill_nodes(kOldHolders);
  for (const std::string& name : kOldHolders) {
    edit_saved_map(
        name, [this](ClusterMap& map) { map.version = get_map_time_us(map, get_process("controller")) + 24h / 1us; });
  }
  restore_store({});
  start_nodes(kOldHolders);
  simulation.run_for(5s);
  const auto backup = std::pair(stored_map, disks);
  for (int term = 0; term < 4; ++term) {
    restore_store(std::vector(stored_map));
    simulation.run_for(3s);
  }
  const uint64_t abandoned_version = get_version();
  kill_nodes(kOldHolders);
  for (const std::string& name : kOldHolders) {
    disks[name] = backup.second.at(name);
  }
  restore_store(backup.first);
  start_nodes(kOldHolders);
  simulation.run_for(5s);
  EXPECT_GT(get_version(), abandoned_version);
}

TEST(MapClockTest, AdvancesFromAnIndexOffsetThatIsAheadUntilItIsRightAgain) {
  Simulation simulation(1);
  EventLoop& loop = simulation.add_process("controller").get_loop();
  ClusterMap map;
  const uint64_t index_offset = get_map_time_us(map, loop) + 60s / 1us;
  map.sink_partitions = {{.index_offset = index_offset}};
  ASSERT_TRUE(adjust_map_clock(map, loop));
  const uint64_t adjusted_time_us = get_map_time_us(map, loop);
  EXPECT_GE(adjusted_time_us, index_offset);
  simulation.run_for(1s);
  EXPECT_GT(get_map_time_us(map, loop), adjusted_time_us);
  EXPECT_FALSE(adjust_map_clock(map, loop));
  simulation.run_for(135s);
  EXPECT_EQ(get_map_time_us(map, loop), get_map_time_us({}, loop));
}

TEST(MapClockTest, ClockThatWasBehindLeavesNoTimeInTheFuture) {
  Simulation simulation(1);
  EventLoop& loop = simulation.add_process("controller").get_loop();
  ClusterMap map;
  map.version = get_map_time_us(map, loop) + 1h / 1us;
  ASSERT_TRUE(adjust_map_clock(map, loop));
  map.version = get_map_time_us(map, loop);
  // This stands for the correction of a clock that was an hour behind.
  simulation.run_for(1h);
  EXPECT_TRUE(adjust_map_clock(map, loop));
  EXPECT_EQ(get_map_time_us(map, loop), get_map_time_us({}, loop));
}

/// The map has a time from a clock that was an hour ahead.
class MapClockKnownIssue : public testing::Test {
 protected:
  /// Returns the map's time at an election.
  uint64_t elect_leader(ClusterMap& map) {
    adjust_map_clock(map, loop_);
    return get_map_time_us(map, loop_);
  }

  Simulation simulation_{1};
  EventLoop& loop_ = simulation_.add_process("controller").get_loop();
  ClusterMap map_{.version = get_map_time_us({}, loop_) + 1h / 1us};
};

TEST_F(MapClockKnownIssue, BackupFromAClockThatWasAheadFollowsTheAbandonedRun) {
  ClusterMap backup = map_;
  elect_leader(map_);
  simulation_.run_for(1min);
  const uint64_t abandoned_time_us = elect_leader(map_);
  simulation_.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(elect_leader(backup), abandoned_time_us), "abandoned_time_us");
}

TEST_F(MapClockKnownIssue, BackupThatTheWallClockHasJustReachedFollowsTheAbandonedRun) {
  elect_leader(map_);
  ClusterMap backup = map_;
  simulation_.run_for(50min);
  const uint64_t abandoned_time_us = elect_leader(map_);
  simulation_.run_for(11min);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(elect_leader(backup), abandoned_time_us), "abandoned_time_us");
}

TEST_F(MapHistoryTest, RecoveryWithoutAnyHolderDoesNotContinueAnOldStore) {
  const std::vector<Bytes> backup = stored_map;
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  kill_nodes(kOldHolders);
  restore_store(backup);
  simulation.run_for(5s);
  EXPECT_EQ(execute_request("recover").status, ExitCode::kUnavailable);
  EXPECT_TRUE(stored_map == backup);
  start_nodes(kOldHolders);
  simulation.run_for(5s);
  EXPECT_THAT(list_consumers(), ElementsAre("reader"));
}

TEST_F(MapHistoryTest, RecoveryContinuesWithNewNodesIfEveryHolderIsGone) {
  ASSERT_EQ(create_and_wait("reader"), ExitCode::kSuccess);
  get_process("controller").kill();
  kill_nodes(kOldHolders);
  restore_store(std::vector(stored_map));
  start_nodes(kNewHolders);
  for (int step = 0; step < 2; ++step) {
    simulation.run_for(5s);
    ASSERT_EQ(execute_request("recover").status, ExitCode::kSuccess);
  }
  simulation.run_for(3s);
  for (const PartitionInfo& partition : nodes.at("ingress-3").agent.get_map()->ingress_partitions) {
    EXPECT_EQ(partition.state, PartitionState::kActive);
  }
}

TEST_F(MapHistoryTest, EditIsNotAcknowledgedUntilFullDisksHaveSavedIt) {
  ASSERT_EQ(create_and_wait("before"), ExitCode::kSuccess);
  const auto set_disks_full = [this](bool is_full) {
    for (const std::string& name : kOldHolders) {
      nodes.at(name).map_disk.set_faults({.is_full = is_full});
    }
  };
  set_disks_full(true);
  const AdminReply reply = execute_request("create_consumer", {{"name", "during"}});
  ASSERT_EQ(reply.status, ExitCode::kUnavailable);
  EXPECT_THAT(reply.body.dump(), HasSubstr("may have taken effect"));
  // An exporter must still start.
  EXPECT_EQ(execute_request("list_consumers").status, ExitCode::kSuccess);
  EXPECT_EQ(create_and_wait("before"), ExitCode::kSuccess);

  get_process("controller").kill();
  set_disks_full(false);
  simulation.run_for(1s);
  kill_nodes(kOldHolders);
  start_nodes(kOldHolders);
  EXPECT_THAT(list_consumers(), ElementsAre("before", "during"));
}

}  // namespace
}  // namespace eagerpipe
