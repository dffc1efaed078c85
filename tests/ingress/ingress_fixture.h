#pragma once

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {

/// Adds the operator's requests about one stream.
class IngressFixture : public ScriptedClusterTest {
 protected:
  nlohmann::json send_stream_request(std::string_view request, const std::string& name = "stream0",
                                     std::string_view tenant = kDefaultTenant) {
    const std::vector<nlohmann::json> answers =
        get_holder(kIngressRole, 0).send_role_request(request, {{"tenant", tenant}, {"name", name}});
    return answers.empty() ? nlohmann::json() : answers.front();
  }

  /// Null while no primary has the stream.
  nlohmann::json describe_stream(const std::string& name = "stream0", std::string_view tenant = kDefaultTenant) {
    const nlohmann::json generations = send_stream_request("streams", name, tenant);
    return generations.empty() ? nlohmann::json() : generations.back();
  }

  SimulatedNode& get_hop(size_t stage_index) {
    return cluster_->get_node(get_map().nodes[describe_stream()["route"][stage_index].get<size_t>()].name);
  }

  uint64_t sum_status_field(std::string_view role, const std::string& field) {
    uint64_t sum = 0;
    for (SimulatedNode& node : cluster_->get_nodes()) {
      for (const nlohmann::json& status : node.send_role_request("status", {})) {
        sum += node.get_role() == role && !status.is_null() ? status.at(field).get<uint64_t>() : 0;
      }
    }
    return sum;
  }

  /// Like wait_until, for a condition that is too slow to evaluate after each step.
  [[nodiscard]] bool poll_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    for (const TimePoint deadline = simulation_.get_time() + timeout; simulation_.get_time() < deadline;) {
      if (condition()) {
        return true;
      }
      simulation_.run_for(10ms);
    }
    return false;
  }

  /// Each `change` gives the only stage other settings.
  void apply_pipeline(int change) {
    const nlohmann::json stage = {
        {"role", "stage0"}, {"type", "checksum"}, {"settings_json", nlohmann::json{{"change", change}}.dump()}};
    ASSERT_EQ(execute_request("apply_pipeline", {{"stages", nlohmann::json::array({stage})}}).status,
              ExitCode::kSuccess);
  }

  void restart_node(SimulatedNode& node) {
    node.stop(false);
    simulation_.run_for(2s);
    node.start();
    simulation_.run_for(3s);
  }
};

}  // namespace eagerpipe::sim
