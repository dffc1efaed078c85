#include <gmock/gmock.h>

#include "tests/sim/scripted_cluster.h"

namespace eagerpipe::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PipelineVersionTest : public ScriptedClusterTest {
 protected:
  AdminReply apply_change(const nlohmann::json& change) {
    const StageSpec stage = get_map().pipelines.back().stages.front();
    const nlohmann::json arguments = {
        {"role", stage.role}, {"type", stage.type}, {"settings_json", nlohmann::json{{"change", change}}.dump()}};
    return execute_request("apply_pipeline", {{"stages", {arguments}}});
  }

  std::vector<uint32_t> list_versions() {
    std::vector<uint32_t> versions;
    for (const PipelineSpec& pipeline : get_map().pipelines) {
      versions.push_back(pipeline.version);
    }
    return versions;
  }

  void visit_nodes(std::string_view role, const std::function<void(SimulatedNode&)>& visitor) {
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (node.get_role() == role) {
        visitor(node);
      }
    }
  }

  /// Starts a stream that cannot leave version 1, because no sink takes its results, and applies versions 2 and 3.
  void pin_first_version() {
    add_stream(20, 10'000, 100ms);
    start_cluster();
    cluster_->start_load();
    simulation_.run_for(500ms);
    visit_nodes(kSinkRole, [](SimulatedNode& node) { node.set_disk_faults({.write_delay = 40s}); });
    simulation_.run_for(500ms);
    ASSERT_EQ(apply_change(2).status, ExitCode::kSuccess);
    ASSERT_EQ(apply_change(3).status, ExitCode::kSuccess);
  }

  void finish_stream() {
    visit_nodes(kSinkRole, [](SimulatedNode& node) { node.set_disk_faults({}); });
    ASSERT_TRUE(wait_for_all_results(90s));
    ASSERT_TRUE(wait_until([&] { return get_map().pipelines.size() == 1; }));
  }
};

TEST_F(PipelineVersionTest, VersionOfAStalledStreamOutlivesItsPrimaryAndTheLeader) {
  pin_first_version();
  simulation_.run_for(1s);
  EXPECT_THAT(list_versions(), ElementsAre(1, 3));
  get_holder(kIngressRole, 0).stop(true);
  visit_nodes(kControllerRole, [](SimulatedNode& node) {
    node.stop(true);
    node.start();
  });
  simulation_.run_for(10s);
  EXPECT_THAT(list_versions(), ElementsAre(1, 3));
  finish_stream();
}

TEST_F(PipelineVersionTest, NothingIsPrunedWhileAPartitionHasNoPrimary) {
  pin_first_version();
  SimulatedNode& primary = get_holder(kIngressRole, 0);
  SimulatedNode& backup = get_holder(kIngressRole, 1);
  primary.stop(false);
  backup.stop(false);
  simulation_.run_for(1s);
  ASSERT_EQ(apply_change(4).status, ExitCode::kSuccess);
  simulation_.run_for(5s);
  EXPECT_THAT(list_versions(), testing::IsSupersetOf({1, 3, 4}));
  primary.start();
  backup.start();
  finish_stream();
}

TEST_F(PipelineVersionTest, ValidationOutlastsASilentNodeButNeedsARunningOne) {
  start_cluster();
  cluster_->get_node("stage0-0").stop(true);
  EXPECT_EQ(apply_change(2).status, ExitCode::kSuccess);
  cluster_->get_node("stage0-1").stop(false);
  cluster_->get_node("stage0-2").stop(false);
  EXPECT_THAT(apply_change(3).body.dump(), HasSubstr("no node of stage stage0 is running"));
  EXPECT_EQ(get_map().pipelines.back().version, 2U);
}

TEST_F(PipelineVersionTest, SettingsAboveTheControlQueueLimitAreValidated) {
  start_cluster();
  EXPECT_EQ(apply_change(std::string(20U << 20, 'x')).status, ExitCode::kSuccess);
}

TEST_F(PipelineVersionTest, OneNodeThatCannotCreateTheStageRefusesTheVersion) {
  // Two controllers, three ingress nodes and stage0-0 are created before stage0-1.
  size_t node_index = 0;
  start_cluster(nullptr, [&](NodeEnvironment& environment) {
    if (node_index++ == 6) {
      environment.create_stage = [create_stage = environment.create_stage](const StageSpec& spec) {
        return spec.settings_json.find("change") == std::string::npos ? create_stage(spec)
                                                                      : throw std::invalid_argument("no such file");
      };
    }
  });
  EXPECT_THAT(apply_change(2).body.dump(), HasSubstr("node stage0-1 cannot create stage stage0: no such file"));
  EXPECT_THAT(list_versions(), ElementsAre(1));

  cluster_->get_node("stage0-1").stop(false);
  ASSERT_EQ(apply_change(2).status, ExitCode::kSuccess);
  cluster_->get_node("stage0-1").start();
  simulation_.run_for(1s);
  EXPECT_THAT(execute_request("status").body["problems"],
              ElementsAre("node stage0-1 cannot create its stage of pipeline version 2: no such file"));
}

}  // namespace
}  // namespace eagerpipe::sim
