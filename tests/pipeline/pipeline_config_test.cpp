#include "pipeline/pipeline_config.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace eagerpipe {
namespace {

PipelineSpec parse_config(std::string_view text) {
  return parse_pipeline_config(toml::parse(text, std::string_view("test.toml")), EAGERPIPE_SOURCE_DIRECTORY);
}

TEST(PipelineConfig, DefaultsToCaptureStages) {
  EXPECT_EQ(parse_config("other = 1"), make_default_pipeline());
}

TEST(PipelineConfig, ReadsStagesAndReplacesFileSettingsByText) {
  const PipelineSpec pipeline = parse_config(R"(
    [[pipeline.stages]]
    type = "reassembly"
    [[pipeline.stages]]
    role = "last"
    type = "classification"
    settings = { count = 3, rules_file = "tests/pipeline/CMakeLists.txt" }
  )");
  ASSERT_EQ(pipeline.stages.size(), 2);
  EXPECT_EQ(pipeline.stages[0], (StageSpec{"reassembly", "reassembly", "{}"}));
  EXPECT_EQ(pipeline.stages[1].role, "last");
  const auto settings = nlohmann::json::parse(pipeline.stages[1].settings_json);
  EXPECT_EQ(settings.size(), 3);
  EXPECT_EQ(settings.at("revision"), 4);
  EXPECT_EQ(settings.at("count"), 3);
  EXPECT_THAT(settings.at("rules").get<std::string>(), ::testing::StartsWith("eagerpipe_add_test("));
}

TEST(PipelineConfig, NamesLineAndCauseOfMistake) {
  const std::string stage = "[[pipeline.stages]]\ntype = 'decode'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"pipeline = 1", "test.toml:1: pipeline must be a table"},
      {"[pipeline]", "at least one"},
      {"[[pipeline.stage]]", "unknown key pipeline.stage"},
      {"[[pipeline.stages]]\nrole = 'x'", "type is missing"},
      {stage + "role = 3", "test.toml:3: pipeline.stages.role must be a string"},
      {stage + "setings = {}", "unknown key pipeline.stages.setings"},
      {stage + "settings = { rules_file = 'absent' }", "absent is not a readable file"},
      {stage + "settings = { rules_file = 'tests' }", "tests is not a readable file"},
      {stage + "settings = { rules = '', rules_file = 'x' }", "not both"},
  };
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { parse_config(mistake.first); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace eagerpipe
