// Each test states the desired behavior in a check that is expected to fail.
#include <gtest/gtest-spi.h>
#include <nlohmann/json.hpp>

#include "storage/segment_format.h"
#include "tests/replication/log_cluster.h"

namespace eagerpipe {
namespace {

/// The primary of `partition` is the node with the same number.
void write_entries(LogCluster& cluster, PartitionId partition, size_t count) {
  const NodeId primary = int{partition};
  for (size_t i = 0; i < count; ++i) {
    ASSERT_TRUE(cluster.get_client(primary).write_entry(partition, {.payload_bytes = 100'000}));
    ASSERT_TRUE(cluster.wait_until_committed());
  }
}

TEST(KnownIssue, UnscrubbedDamageAndADiskLossLoseNothing) {
  LogCluster cluster(1, 3, 1);
  write_entries(cluster, 0, 2);
  ASSERT_TRUE(cluster.damage_payload(1, 1));
  cluster.stop_node(0, true);
  cluster.get_image(0) = {};
  cluster.start_node(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.wait_until_fully_replicated()), "fully_replicated");
  EXPECT_EQ(cluster.get_assignment(0).state, PartitionState::kLost);
}

TEST(KnownIssue, TwoOldDisksAreDeclaredALoss) {
  LogCluster cluster(1, 3, 1);
  write_entries(cluster, 0, 1);
  const DiskImage old_images[] = {cluster.get_image(0), cluster.get_image(1)};
  const LogModel::Partition old_model = cluster.get_model().partitions[0];
  write_entries(cluster, 0, 1);
  cluster.get_model().partitions[0] = old_model;
  for (const NodeId node : {0, 1}) {
    cluster.stop_node(node, true);
    cluster.get_image(node) = old_images[node];
    cluster.start_node(node);
  }
  cluster.run_controller_until([] { return false; }, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_assignment(0).state, PartitionState::kLost), "kLost");
}

TEST(KnownIssue, CopiesThatLackDifferentSegmentsContinueWithoutARecovery) {
  LogCluster cluster(1, 3, 1);
  write_entries(cluster, 0, 10);
  for (const NodeId node : {0, 1}) {
    cluster.stop_node(node, true);
    const auto is_deleted = [&](const auto& file) {
      return parse_segment_header(file.second)->sequence == 2U + 3 * node;
    };
    ASSERT_EQ(std::erase_if(cluster.get_image(node).files, is_deleted), 1U);
    cluster.start_node(node);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.wait_until_fully_replicated()), "fully_replicated");
  ASSERT_EQ(cluster.accept_losses().size(), 1U);
  ASSERT_TRUE(cluster.wait_until_fully_replicated());
  EXPECT_EQ(cluster.get_process(cluster.get_assignment(0).get_primary().node).log->get_status()["entry_count"], 10);
}

TEST(KnownIssue, NearlyFullLogsAreReplicatedAgainAfterOneOfThreeNodesFails) {
  LogCluster cluster(1, 3, 3);
  for (const PartitionId partition : {0, 1, 2}) {
    write_entries(cluster, partition, 23);
  }
  cluster.stop_node(0, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.wait_until_fully_replicated()), "fully_replicated");
}

}  // namespace
}  // namespace eagerpipe
