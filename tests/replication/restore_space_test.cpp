// Restores and backfills among logs that are nearly full.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "routing/epoch.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

using enum EntryPlan::Releases;

struct Scenario {
  Scenario(size_t node_count, size_t partition_count, uint64_t seed = 1) : cluster(seed, node_count, partition_count) {}

  NodeId get_primary(PartitionId id = 0) { return cluster.get_assignment(id).get_primary().node; }
  NodeId get_backup() { return cluster.get_assignment(0).holders[1].shard.node; }
  double get_fraction(NodeId node) { return cluster.get_report(node).used_fraction; }
  bool is_acquired() {
    return get_primary() != kNoNode && cluster.is_running(get_primary()) &&
           cluster.get_client(get_primary()).get_partitions().contains(0);
  }
  void write_and_commit(const EntryPlan& plan, PartitionId id = 0) {
    const uint64_t count = model.committed_count;
    ASSERT_TRUE(cluster.get_client(get_primary(id)).write_entry(id, plan));
    ASSERT_TRUE(simulation.run_until([&] { return model.committed_count > count; }, 5s));
  }
  /// Entries with a release may use the reserve above a used_fraction of 1. These release nothing.
  void fill_partition(PartitionId id, double fraction) {
    while (get_fraction(get_primary(id)) < fraction && !testing::Test::HasFatalFailure()) {
      write_and_commit({.key = next_key++, .payload_bytes = 100'000, .releases = kEarlierEntries}, id);
    }
  }
  void set_port_rates(NodeId node, double rate_mbit_s) {
    for (const size_t port : {0, 1}) {
      simulation.get_fabric().set_port(LogCluster::get_host_name(node), port, {.rate_mbit_s = rate_mbit_s});
    }
  }
  void impair_node(NodeId node) {
    cluster.set_impaired(node, true);
    cluster.run_controller();
    simulation.run_for(300ms);
  }
  void lose_disk(NodeId node) {
    cluster.stop_node(node, true);
    cluster.get_image(node) = {};
  }
  void restart_node(NodeId node) {
    cluster.stop_node(node, true);
    cluster.start_node(node);
  }
  std::string describe() {
    std::string text =
        fmt::format("state {}, epoch {}, restorer or primary {}", static_cast<int>(cluster.get_assignment(0).state),
                    cluster.get_assignment(0).epoch, cluster.get_assignment(0).holders[0].shard.node);
    for (size_t node = 0; node < cluster.get_node_count(); ++node) {
      if (cluster.is_running(node)) {
        text += fmt::format("\nnode{}: used_fraction {:.2f}", node, get_fraction(node));
        text += fmt::format(", next index {}", cluster.get_process(node).log->get_next_index(0));
        for (const CopyPosition& position : cluster.get_report(node).positions) {
          text += fmt::format(", epoch {} last {} committed {} gap {}..{}", position.epoch, position.last_index,
                              position.committed_index, position.gap.first_index, position.gap.last_index);
        }
      }
    }
    return text;
  }

  LogCluster cluster;
  Simulation& simulation = cluster.get_simulation();
  LogModel& model = cluster.get_model();
  uint64_t next_key = 100;
};

/// One disk is lost. Node 1 alone has entry 10, but has not learned of its commit.
void run_adoption_scenario(uint64_t seed, double added_fraction) {
  Scenario test(4, 1, seed);
  for (int i = 0; i < 10; ++i) {
    test.write_and_commit({.payload_bytes = 300'000});
  }
  test.simulation.get_fabric().set_blocked("node0", "node1", true);
  test.set_port_rates(2, 2);
  test.set_port_rates(3, 2);
  test.impair_node(1);
  const NodeId suffix_node = test.get_backup();
  test.write_and_commit({.payload_bytes = 100});
  test.simulation.run_for(200ms);
  test.impair_node(suffix_node);
  const NodeId interim_node = test.get_backup();
  test.cluster.set_impaired(suffix_node, false);
  test.impair_node(interim_node);
  ASSERT_EQ(test.get_backup(), suffix_node);
  test.lose_disk(0);
  test.cluster.start_node(0);
  test.simulation.get_fabric().set_blocked("node0", "node1", false);
  for (NodeId node = 0; node < 4; ++node) {
    test.cluster.set_impaired(node, false);
    test.set_port_rates(node, 10'000);
  }
  test.cluster.set_added_used_fraction(suffix_node, added_fraction);
  EXPECT_TRUE(test.cluster.run_controller_until([&] { return test.is_acquired(); }))
      << "seed " << seed << ": " << test.describe();
}

TEST(RestoreSpaceTest, AdoptionKeepsACommittedEntryThatTheFirstOfferCannotConfirm) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    run_adoption_scenario(seed, 0.85);
  }
}

TEST(RestoreSpaceTest, SuffixWithRoomRestoresFromThreeCopies) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    run_adoption_scenario(seed, 0);
  }
}

/// The suffix's holder lacks one entry and has room for it. The prefix's holder has no room for the suffix.
void run_restore_space_scenario(double suffix_fraction) {
  Scenario test(4, 2);
  test.write_and_commit({.payload_bytes = 1000});
  test.write_and_commit({.payload_bytes = 1000});
  test.fill_partition(1, 0.55);
  test.simulation.run_for(200ms);
  // This keeps the backfill unfinished. Node 0 is the only damaged node.
  ASSERT_TRUE(test.cluster.damage_payload(0, 1));
  test.cluster.assign(0, {test.cluster.make_holder(0), test.cluster.make_holder(3, HolderState::kBackfilling)});
  test.cluster.add_retired_holder(0, {{1, 0}, 1, 2 * kTermsPerEpoch - 1});
  test.cluster.publish_map();
  test.simulation.run_for(200ms);
  test.fill_partition(0, suffix_fraction);
  test.simulation.run_for(200ms);
  test.lose_disk(0);
  test.cluster.start_node(0);
  EXPECT_TRUE(test.cluster.run_controller_until([&] { return test.is_acquired(); }, 120s)) << test.describe();
}

TEST(RestoreSpaceTest, RestoreUsesTheCopyWhoseMissingEntriesFit) {
  run_restore_space_scenario(0.82);
}

TEST(RestoreSpaceTest, BackfillThatFitsNowhereFillsOnlyOneShard) {
  Scenario test(6, 6);
  for (const PartitionId id : {0, 2, 4}) {
    test.fill_partition(id, 0.6);
  }
  test.lose_disk(1);
  test.cluster.run_controller_until([] { return false; }, 60s);
  int full_count = 0;
  for (const NodeId node : {2, 3, 4, 5}) {
    full_count += test.get_fraction(node) >= 1 ? 1 : 0;
  }
  EXPECT_LE(full_count, 1) << test.describe();
}

/// Beyond the budget: entry 1 is damaged on both holders, and so is the uncommitted entry that releases it.
TEST(RestoreSpaceTest, CorruptEntryStaysALossIfTheReleasingTailIsCutOff) {
  Scenario test(4, 1);
  test.write_and_commit({.key = 0, .payload_bytes = 1000});
  test.write_and_commit({.key = 1, .payload_bytes = 1000});
  test.simulation.run_for(1500ms);
  test.simulation.get_fabric().set_blocked("node0", "node1", true);
  test.cluster.get_client(0).write_entry(0, {.key = 0, .payload_bytes = 777, .releases = kEarlierEntries});
  test.simulation.run_for(1500ms);
  ASSERT_TRUE(test.cluster.damage_payload(0, 1) && test.cluster.damage_payload(1, 1));
  test.restart_node(1);
  test.restart_node(0);
  // The compactor has then moved the last entry out of the damaged segment.
  test.simulation.run_for(1500ms);
  ASSERT_TRUE(test.cluster.damage_payload(0, 3));
  test.simulation.get_fabric().set_blocked("node0", "node1", false);
  test.cluster.run_controller_until([] { return false; }, 10s);
  EXPECT_EQ(test.cluster.get_assignment(0).state, PartitionState::kLost) << test.describe();
}

}  // namespace
}  // namespace eagerpipe
