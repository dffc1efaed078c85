#pragma once

#include <optional>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "sim/cluster/cluster.h"
#include "sim/cluster/virtual_time_logger.h"

namespace eagerpipe::sim {

/// A simulated cluster whose events a test orders by itself, so that the test does not depend on a seed. A test edits
/// `schedule_`, calls start_cluster, and then alternates faults and waits. It fails if the History finds a violation.
/// EAGERPIPE_SIM_VERBOSE=1 prints every event.
class ScriptedClusterTest : public testing::Test {
 protected:
  /// Adds a stream whose chunks are due every `interval`, from `start_time` after Cluster::start_load.
  StreamPlan& add_stream(size_t chunk_count, uint32_t chunk_bytes, Duration interval = {}, Duration start_time = {}) {
    StreamPlan& stream = schedule_.streams.emplace_back();
    stream.name = "stream" + std::to_string(schedule_.streams.size() - 1);
    for (size_t index = 0; index < chunk_count; ++index) {
      stream.chunks.push_back({start_time + interval * index, chunk_bytes});
    }
    return stream;
  }

  /// Starts the nodes of `schedule_`, which must not change afterwards, and creates the consumer "reader".
  void start_cluster(const std::function<void(NodeConfig&)>& edit_config = nullptr,
                     const std::function<void(NodeEnvironment&)>& edit_environment = nullptr) {
    cluster_.emplace(simulation_, schedule_, history_.emplace(simulation_, schedule_), edit_environment, edit_config);
    ASSERT_TRUE(cluster_->create_consumer());
  }

  /// Evaluates `condition` after each step. A timeout or a violation is a failure that describes the cluster.
  [[nodiscard]] testing::AssertionResult wait_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    if (simulation_.run_until([&] { return !history_->get_violation().empty() || condition(); }, timeout) &&
        history_->get_violation().empty()) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << history_->get_violation() << history_->describe_incomplete_streams() << "\n"
                                       << cluster_->describe_state();
  }

  [[nodiscard]] testing::AssertionResult wait_for_all_results(Duration timeout = 30s) {
    return wait_until([&] { return history_->is_complete(true); }, timeout);
  }

  /// Sends an administrative request, and runs until the leading controller has replied.
  AdminReply execute_request(std::string_view name, const nlohmann::json& arguments = nlohmann::json::object()) {
    const auto reply = std::make_shared<AdminReply>(AdminReply{.status = ExitCode::kUnavailable});
    cluster_->send_request(name, arguments, [reply](AdminReply candidate) {
      if (reply->status == ExitCode::kUnavailable) {
        *reply = std::move(candidate);
      }
    });
    simulation_.run_until([&] { return reply->status != ExitCode::kUnavailable; }, 5s);
    return *reply;
  }

  const ClusterMap& get_map() { return cluster_->get_store().get_map(); }

  /// The node that the stored map lists at `holder_index` of a partition of `role`. Index 0 is the primary.
  SimulatedNode& get_holder(std::string_view role, size_t holder_index, PartitionId partition = 0) {
    const auto& partitions = role == kIngressRole ? get_map().ingress_partitions : get_map().sink_partitions;
    return cluster_->get_node(get_map().nodes[partitions.at(partition).holders.at(holder_index).shard.node].name);
  }

  void TearDown() override {
    if (history_) {
      EXPECT_EQ(history_->get_violation(), "");
    }
  }

  Simulation simulation_{1};
  Schedule schedule_{.roles = {{"controller", 2}, {"ingress", 3}, {"stage0", 3}, {"sink", 3}},
                     .stages = {{.forwards_input = true}},
                     .partition_count = 1,
                     .port_count = 1,
                     .port = {.rate_mbit_s = 1000},
                     .disk_latency = 2ms,
                     .tap_count = 1};
  VirtualTimeLogger logger_{
      simulation_, std::getenv("EAGERPIPE_SIM_VERBOSE") != nullptr ? spdlog::level::debug : spdlog::level::off};
  std::optional<History> history_;
  std::optional<Cluster> cluster_;
};

}  // namespace eagerpipe::sim
