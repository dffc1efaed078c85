// The input between two checkpoints of one stream, in virtual time.
#include <gtest/gtest.h>

#include "ingress/replay_budget.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

constexpr uint32_t kChunkBytes = 256U << 10;
constexpr double kChunkMiB = kChunkBytes / double{1U << 20};

/// Returns the MiB of input between the first two checkpoints. The stream lasts 12 s and the log is large, so neither a
/// checkpoint's maximum age nor a lack of log space causes one.
double measure_checkpoint_interval_mib(uint32_t snapshot_bytes) {
  Schedule schedule{.roles = {{"controller", 1}, {"ingress", 2}, {"stage0", 1}, {"sink", 2}},
                    .stages = {{.snapshot_bytes = snapshot_bytes}},
                    .partition_count = 1,
                    .port_count = 1,
                    .port = {.rate_mbit_s = 10'000},
                    .shard_log_limit_bytes = 1U << 30,
                    .tap_count = 1,
                    .streams = {{"stream"}}};
  for (Duration due_time{}; due_time < 12s; due_time += 100ms) {
    schedule.streams.front().chunks.push_back({due_time, kChunkBytes});
  }
  Simulation simulation(1);
  const VirtualTimeLogger logger(simulation, spdlog::level::off);
  History history(simulation, schedule);
  Cluster cluster(simulation, schedule, history);
  EXPECT_TRUE(cluster.create_consumer());
  cluster.start_load();

  const auto sum_ingress_counter = [&](const char* name) {
    int sum = 0;
    for (SimulatedNode& node : cluster.get_nodes()) {
      const nlohmann::json status = node.get_shard_statuses().front()["role"];
      sum += node.get_role() == kIngressRole && !status.is_null() ? status.at(name).get<int>() : 0;
    }
    return sum;
  };
  const auto count_chunks_until_checkpoint = [&](int checkpoint_count) {
    for (const TimePoint deadline = simulation.get_time() + 20s;
         sum_ingress_counter("checkpoint_count") < checkpoint_count && simulation.get_time() < deadline;) {
      simulation.run_for(20ms);
    }
    return sum_ingress_counter("chunk_count");
  };
  const int first_chunk_count = count_chunks_until_checkpoint(1);
  return (count_chunks_until_checkpoint(2) - first_chunk_count) * kChunkMiB;
}

TEST(CheckpointTest, WaitsFor10TimesTheSnapshotSize) {
  EXPECT_NEAR(measure_checkpoint_interval_mib(810U << 10), 8 + kChunkMiB, kChunkMiB);
  EXPECT_NEAR(measure_checkpoint_interval_mib(1220U << 10), 12 + kChunkMiB, kChunkMiB);
}

TEST(CheckpointTest, IsDueWhenTheMeanReplayReachesTheBudget) {
  // The end of the interval is noticed after the next chunk, and the barrier's batch leaves one chunk later.
  const double expected_chunk_count = 2 * ReplayBudget::kBudgetS * 10 + 1.5;
  for (const uint32_t snapshot_bytes : {170U << 10, 400U << 10}) {
    EXPECT_NEAR(measure_checkpoint_interval_mib(snapshot_bytes) / kChunkMiB, expected_chunk_count, 1);
  }
}

TEST(CheckpointTest, NegligibleSnapshotDoesNotWaitForTheBudget) {
  EXPECT_LE(measure_checkpoint_interval_mib(1000), 1 + kChunkMiB);
}

}  // namespace
}  // namespace eagerpipe::sim
