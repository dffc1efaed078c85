// I13 in a whole cluster, with the production failure detectors.
#include "sim/cluster/log_entries.h"
#include "storage/entry.h"
#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using ClusterCopySafetyTest = ScriptedClusterTest;

/// Flips a bit in the record of each checkpoint in an ingress log, and returns their number.
size_t damage_checkpoint_records(DiskImage& image) {
  size_t damaged_count = 0;
  for (auto& [file, bytes] : image.files) {
    const std::optional<BatchRecord> header = parse_segment_header(bytes);
    size_t offset = 0;
    while (const auto record = header ? parse_record(bytes, header->salt, offset) : std::nullopt) {
      if (record->type == LogRecordType::kEntry) {
        Entry entry;
        entry.parse_descriptor(record->body.subspan(sizeof(EntryRecord)));
        if (parse_last_released_chunk(entry.get_view())) {
          bytes[offset] ^= 1;
          ++damaged_count;
        }
      }
      offset += record->get_size();
    }
  }
  return damaged_count;
}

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

TEST_F(ClusterCopySafetyTest, HoldersThatCrashBeforeTheirFirstAssignmentLoseNoPartition) {
  add_stream(3, 1000);
  cluster_.emplace(simulation_, schedule_, history_.emplace(simulation_, schedule_));
  ASSERT_TRUE(wait_until([&] { return get_map().version > 0 && get_map().sink_partitions[0].epoch > 0; }));
  for (SimulatedNode* node : {&get_holder(kSinkRole, 0), &get_holder(kSinkRole, 1)}) {
    node->stop(true);
    node->start();
  }
  ASSERT_TRUE(cluster_->create_consumer());
  cluster_->start_load();
  EXPECT_TRUE(wait_for_all_results());
}

TEST_F(ClusterCopySafetyTest, RestartDoesNotConcealTwoWipesBeforeTheFirstSynchronizationReport) {
  schedule_.disk_latency = 100ms;
  start_cluster();
  ASSERT_EQ(get_map().sink_partitions[0].min_copy_epoch, 0U);
  history_->permit_loss(std::string(kSinkRole));
  for (SimulatedNode* node : {&get_holder(kSinkRole, 0), &get_holder(kSinkRole, 1)}) {
    node->stop(true);
    node->get_disk() = {};
    node->start();
    node->stop(true);
    node->start();
  }
  EXPECT_TRUE(wait_until([&] { return get_map().sink_partitions[0].state == PartitionState::kLost; }));
}

TEST_F(ClusterCopySafetyTest, NewPrimariesLoadPartitionsOfSeveralSteps) {
  constexpr size_t kChunkCount = 9000;
  add_stream(kChunkCount, 1);
  start_cluster([](NodeConfig& config) { config.log.limit_bytes = 64U << 20; });
  const auto set_stage_paused = [this](bool is_paused) {
    for (const char* name : {"stage0-0", "stage0-1", "stage0-2"}) {
      cluster_->get_node(name).set_paused(is_paused);
    }
  };
  const auto replace_primary = [this](std::string_view role) {
    SimulatedNode& primary = get_holder(role, 0);
    primary.stop(false);
    simulation_.run_for(3s);
    primary.start();
  };
  // The chunks stay in ingress while the stage is paused, and the results in the sink while nobody reads them.
  set_stage_paused(true);
  cluster_->start_load();
  cluster_->consumer.reset();
  ASSERT_TRUE(wait_until([&] { return history_->is_accepted(0); }));
  replace_primary(kIngressRole);
  set_stage_paused(false);
  simulation_.run_for(10s);
  ASSERT_GT(get_holder(kSinkRole, 0).get_shard_statuses()[0]["log"]["entry_count"], kChunkCount);
  replace_primary(kSinkRole);
  cluster_->start_consumer();
  EXPECT_TRUE(wait_for_all_results());
}

/// Both holders of a role return with snapshots of their running disks, which lack later commits of the same epoch.
class OldDisksTest : public ScriptedClusterTest, public testing::WithParamInterface<std::string_view> {
 protected:
  const PartitionInfo& get_partition() {
    return (GetParam() == kIngressRole ? get_map().ingress_partitions : get_map().sink_partitions)[0];
  }
};

TEST_P(OldDisksTest, AreDeclaredALossUntilTheRealDisksReturn) {
  schedule_.mode = FaultMode::kBeyondBudget;
  add_stream(4, 1000, 2s);
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_until([&] { return history_->get_result_count() == 1; }));
  const std::array nodes{&get_holder(GetParam(), 0), &get_holder(GetParam(), 1)};
  const std::array old_disks{nodes[0]->get_disk(), nodes[1]->get_disk()};
  const uint32_t epoch = get_partition().epoch;
  ASSERT_TRUE(wait_until([&] { return history_->get_result_count() == 3; }));
  simulation_.run_for(500ms);
  ASSERT_EQ(get_partition().epoch, epoch);
  history_->permit_loss(std::string(GetParam()));
  const auto replace_disks = [&](auto disks) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->stop(false);
      std::swap(nodes[index]->get_disk(), disks[index]);
    }
    std::ranges::for_each(nodes, [](SimulatedNode* node) { node->start(); });
    return disks;
  };
  const auto wait_for_state = [&](PartitionState state) {
    return wait_until([&] { return get_partition().state == state; }, 10s);
  };
  const auto real_disks = replace_disks(old_disks);
  ASSERT_TRUE(wait_for_state(PartitionState::kLost));
  replace_disks(real_disks);
  ASSERT_TRUE(wait_for_all_results());
  EXPECT_EQ(get_partition().history, 0U);
}

INSTANTIATE_TEST_SUITE_P(Roles, OldDisksTest, testing::Values(kIngressRole, kSinkRole));

TEST_F(ClusterCopySafetyTest, RecoveryThatLosesTheCheckpointOfAVersionChangeAbortsTheStream) {
  schedule_.mode = FaultMode::kBeyondBudget;
  std::vector<ChunkPlan>& chunks = add_stream(3, 1000).chunks;
  chunks.insert(chunks.end(), 3, {.due_time = 20s, .byte_count = 1000});
  start_cluster();
  cluster_->start_load();
  ASSERT_TRUE(wait_until([&] { return history_->get_result_count() == 3; }));
  const StageSpec stage = get_map().pipelines.back().stages.front();
  const nlohmann::json new_stage{{"role", stage.role}, {"type", stage.type}, {"settings_json", R"({"change":1})"}};
  ASSERT_EQ(execute_request("apply_pipeline", {{"stages", nlohmann::json::array({new_stage})}}).status,
            ExitCode::kSuccess);
  simulation_.run_for(3s);
  // A new tap session writes the stream's record again, in a later batch than the checkpoint.
  cluster_->taps[0].reset();
  cluster_->start_tap(0);
  simulation_.run_for(3s);

  history_->permit_loss(std::string(kIngressRole));
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  SimulatedNode& backup = get_holder(kIngressRole, 1);
  primary.stop(false);
  backup.stop(false);
  backup.get_disk() = {};
  ASSERT_GT(damage_checkpoint_records(primary.get_disk().logs[0]), 0U);
  primary.start();
  backup.start();
  ASSERT_TRUE(wait_until([&] { return get_map().ingress_partitions[0].state == PartitionState::kLost; }));
  ASSERT_EQ(execute_request("recover").status, ExitCode::kSuccess);
  // A replay of the first three chunks with the new version would change the later results.
  simulation_.run_for(20s);
  EXPECT_TRUE(wait_for_all_results());
  EXPECT_EQ(history_->get_result_count(), 4U);
}

/// The hop of stage 0 hangs in the stream's call and begins to drain. Its watchdog has not reported the call yet.
class HungHopTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    schedule_.roles.insert(schedule_.roles.end() - 1, {"stage1", 3});
    schedule_.stages.resize(2);
    schedule_.stages[0].defects = {
        {.stream_name = add_stream(3, 1000, 1s).name, .sequence = 1, .effect = StageDefect::Effect::kHang}};
    schedule_.max_defect_exit_count = 1;
    start_cluster();
    cluster_->start_load();
    simulation_.run_for(900ms);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_role().starts_with("stage") && node.get_shard_statuses()[0]["role"]["stream_count"] == 1) {
        hops_.push_back(&node);
      }
    }
    ASSERT_EQ(hops_.size(), 2U);
    simulation_.run_for(110ms);
    ASSERT_EQ(execute_request("drain_node", {{"name", hops_[0]->get_name()}}).status, ExitCode::kSuccess);
  }

  void expect_only_first_hop_exits() {
    const uint64_t incarnation = hops_[0]->get_incarnation();
    EXPECT_TRUE(wait_for_all_results(90s));
    EXPECT_TRUE(wait_until([&] { return hops_[0]->get_incarnation() != incarnation; }));
    simulation_.run_for(2s);
  }

  /// By stage.
  std::vector<SimulatedNode*> hops_;
};

TEST_F(HungHopTest, NewPrimaryKeepsIt) {
  get_holder(kIngressRole, 0).stop(false);
  expect_only_first_hop_exits();
}

TEST_F(HungHopTest, RouteThatEndsWithoutAReportKeepsIt) {
  hops_[1]->stop(false);
  expect_only_first_hop_exits();
}

TEST_F(HungHopTest, ReconnectOfTheTapKeepsIt) {
  cluster_->taps[0]->get_process().refresh_time();
  cluster_->taps[0]->get_client().reset_links(20ms);
  expect_only_first_hop_exits();
}

TEST_F(HungHopTest, NewPrimaryContinuesTheIsolatedReplay) {
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(cluster_->get_nodes(), [&](SimulatedNode& node) {
      return node.get_role() == "stage0" && &node != hops_[0] &&
             node.get_shard_statuses()[0]["role"]["isolated_route_count"] == 1;
    });
  }));
  get_holder(kIngressRole, 0).stop(false);
  expect_only_first_hop_exits();
}

}  // namespace
}  // namespace eagerpipe::sim
