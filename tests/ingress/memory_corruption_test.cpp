// I17 in virtual time: a payload byte changes in a holder's memory after the holder has received it.
#include <gtest/gtest.h>

#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {
namespace {

/// The parameters are the seed, and whether the byte changes before the log write or only before the sends.
class MemoryCorruptionTest : public testing::TestWithParam<std::tuple<int, bool>> {};

Schedule create_schedule() {
  // The ports are slow, so most of a chunk is written before it is sent.
  Schedule schedule{.roles = {{"controller", 1}, {"ingress", 3}, {"stage0", 2}, {"sink", 3}},
                    .stages = {{}},
                    .partition_count = 3,
                    .port_count = 1,
                    .port = {.rate_mbit_s = 1000},
                    .shard_log_limit_bytes = 256U << 20,
                    .tap_count = 1,
                    .streams = {{"stream"}}};
  for (Duration due_time{}; due_time < 2s; due_time += 200ms) {
    schedule.streams.front().chunks.push_back({due_time, 1U << 20});
  }
  return schedule;
}

TEST_P(MemoryCorruptionTest, EveryResultIsCorrect) {
  const auto [seed, is_before_write] = GetParam();
  const Schedule schedule = create_schedule();
  Simulation simulation(seed);
  const VirtualTimeLogger logger(simulation, spdlog::level::off);
  History history(simulation, schedule);
  Cluster cluster(simulation, schedule, history);
  ASSERT_TRUE(cluster.create_consumer());

  // The log writes a large payload from the buffer that received it, which the sends share. Either holder may be hit.
  int remaining_write_count = 10 + 3 * seed % 40;
  const auto corrupt_payload = [&](std::span<const ByteView> buffers) {
    const ByteView largest = std::ranges::max(buffers, {}, &ByteView::size);
    if (largest.size() >= BufferPool::kMinPagedBytes && --remaining_write_count == 0) {
      const_cast<uint8_t&>(largest[largest.size() / 2]) ^= 1;
    }
  };
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (node.get_role() == kIngressRole) {
      DiskImage& image = node.get_disk().logs.at(0);
      (is_before_write ? image.before_write : image.after_write) = corrupt_payload;
    }
  }
  cluster.start_load();

  EXPECT_TRUE(simulation.run_until([&] { return history.is_complete(true); }, 12s)) << cluster.describe_state();
  EXPECT_LT(remaining_write_count, 0);
  EXPECT_EQ(history.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MemoryCorruptionTest, testing::Combine(testing::Range(1, 25), testing::Bool()));

}  // namespace
}  // namespace eagerpipe::sim
