
#include "tests/sim/scripted_cluster.h"
#include "tests/sim/timing_issue.h"

namespace eagerpipe::sim {
namespace {

using LogWrapKnownIssue = ScriptedClusterTest;

// Unread results take two thirds of the sinks' capacity, and another tenant writes 45% of their disks' throughput.
TEST_F(LogWrapKnownIssue, DiskThatSlowsDownAtTheWrapKeepsTheStallLimit) {
  constexpr uint32_t kResultBytes = 125'000;
  constexpr double kDiskBytesPerS = 10e6;
  schedule_.partition_count = 64;
  schedule_.shard_log_limit_bytes = 256U << 20;
  schedule_.port.rate_mbit_s = 10'000;
  for (int index = 0; index < 24; ++index) {
    add_stream(300, kResultBytes, 440ms, 20s + index * 18ms);
  }
  for (int index = 0; index < 60; ++index) {
    add_stream(20, kResultBytes, 100ms, index * 200ms).tenant = "other";
  }
  start_cluster([](NodeConfig& config) {
    config.transfer_buffer_limit_bytes = 64U << 20;
    config.sink.retention = 1s;
  });
  const auto set_disk_rate = [this](const std::string& name, double bytes_per_s) {
    cluster_->get_node(name).get_disk().logs[0].bytes_per_s = bytes_per_s;
  };
  cluster_->start_load();
  simulation_.run_for(19s);
  for (const char* name : {"sink-0", "sink-1", "sink-2"}) {
    set_disk_rate(name, kDiskBytesPerS);
  }
  simulation_.run_for(30s);
  set_disk_rate("sink-0", 0.375 * kDiskBytesPerS);
  simulation_.run_for(6s);
  set_disk_rate("sink-0", kDiskBytesPerS);
  for (int second = 0; second < 100 && history_->get_max_stall() <= 10s; ++second) {
    simulation_.run_for(1s);
  }
  const double stall_s = to_seconds(history_->get_max_stall());
  expect_timing_dependent_failure([&] { EXPECT_LE(stall_s, 10); });
}

}  // namespace
}  // namespace eagerpipe::sim
