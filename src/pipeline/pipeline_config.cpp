#include "pipeline/pipeline_config.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/files.h"
#include "config/config_reader.h"
#include "pipeline/payload_forwarding.h"
#include "protocol/route_messages.h"
#include "stages/classification/classification_stage.h"

namespace eagerpipe {
namespace {

constexpr std::string_view kFileSuffix = "_file";

[[noreturn]] void throw_config_error(const toml::source_region& source, const std::string& cause) {
  throw Error(ExitCode::kBadConfiguration,
              source.path ? fmt::format("{}:{}: {}", *source.path, source.begin.line, cause) : cause);
}

const toml::table& get_table(const toml::node& node, std::string_view name) {
  if (!node.is_table()) {
    throw_config_error(node.source(), fmt::format("{} must be a table", name));
  }
  return *node.as_table();
}

std::string get_string(const toml::node& node, std::string_view name) {
  if (node.value_or(std::string_view()).empty()) {
    throw_config_error(node.source(), fmt::format("{} must be a string that is not empty", name));
  }
  return node.as_string()->get();
}

void check_keys(const toml::table& table, std::string_view name, std::initializer_list<std::string_view> known_keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
      throw_config_error(value.source(),
                         fmt::format("unknown key {}.{}; expected {}", name, key.str(), fmt::join(known_keys, ", ")));
    }
  }
}

std::string read_setting_file(const toml::node& node, std::string_view name,
                              const std::filesystem::path& base_directory) {
  const std::filesystem::path path = base_directory / get_string(node, name);
  std::ifstream file(path, std::ios::binary);
  if (!file || std::filesystem::is_directory(path)) {
    throw_config_error(node.source(), fmt::format("{}: {} is not a readable file", name, path.string()));
  }
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string convert_settings(const toml::table& settings, const std::filesystem::path& base_directory) {
  std::stringstream text;
  text << toml::json_formatter(settings);
  nlohmann::json json = nlohmann::json::parse(text);
  for (const auto& [key, value] : settings) {
    if (!key.str().ends_with(kFileSuffix)) {
      continue;
    }
    const std::string name(key.str().substr(0, key.length() - kFileSuffix.size()));
    if (settings.contains(name)) {
      throw_config_error(value.source(), fmt::format("set {} or {}, not both", name, key.str()));
    }
    json.erase(std::string(key.str()));
    json[name] = read_setting_file(value, key.str(), base_directory);
  }
  try {
    return json.dump();
  } catch (const nlohmann::json::type_error& error) {
    throw_config_error(settings.source(),
                       settings.contains("model_file")
                           ? "model_file or another setting's file is not UTF-8 text; XGBoost writes JSON instead of "
                             "binary UBJSON (.ubj) only with save_model(\"model.json\")"
                           : fmt::format("a setting's file is not UTF-8 text: {}", error.what()));
  }
}

StageSpec parse_stage(const toml::table& table, const std::filesystem::path& base_directory) {
  check_keys(table, "pipeline.stages", {"role", "type", "settings"});
  if (!table.contains("type")) {
    throw_config_error(table.source(), "pipeline.stages.type is missing");
  }
  StageSpec stage{.type = get_string(table.at("type"), "pipeline.stages.type")};
  stage.role = table.contains("role") ? get_string(table.at("role"), "pipeline.stages.role") : stage.type;
  if (stage.is_plugin()) {
    if (!table.contains("role")) {
      throw_config_error(table.source(), "pipeline.stages.role is missing: a plugin has no default role");
    }
    stage.type = std::filesystem::absolute(base_directory / stage.type).lexically_normal();
  }
  if (table.contains("settings")) {
    stage.settings_json = convert_settings(get_table(table.at("settings"), "pipeline.stages.settings"), base_directory);
  }
  return stage;
}

PipelineSpec parse_stages(const toml::table& table, const std::filesystem::path& base_directory) {
  const toml::array* const stages = table["stages"].as_array();
  if (stages == nullptr || stages->empty()) {
    throw_config_error(table.source(), "pipeline needs at least one [[pipeline.stages]] table");
  }
  if (stages->size() > kMaxStageCount) {
    throw_config_error(table.source(),
                       fmt::format("pipeline has {} stages; the maximum is {}", stages->size(), kMaxStageCount));
  }
  PipelineSpec pipeline;
  for (const toml::node& node : *stages) {
    pipeline.stages.push_back(parse_stage(get_table(node, "each element of pipeline.stages"), base_directory));
  }
  try {
    apply_payload_declarations(pipeline);
  } catch (const std::invalid_argument& error) {
    throw_config_error(table.source(), error.what());
  }
  add_default_settings(pipeline);
  return pipeline;
}

PipelineSpec parse_pipeline_file(const toml::table& document, const std::filesystem::path& path) {
  // Otherwise a misspelled table, or a rules file given by mistake, would select the default settings.
  if (!document["pipeline"]["stages"]) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("{} has no [[pipeline.stages]] table", path.string()));
  }
  return parse_pipeline_config(document, path.parent_path());
}

bool is_rules_document(const toml::table& document) {
  return document.contains("alert") || document.contains("label") || document.contains("use_default_rules") ||
         document.contains("disabled_signature_ids");
}

}  // namespace

PipelineSpec parse_pipeline_config(const toml::table& document, const std::filesystem::path& base_directory) {
  if (!document.contains("pipeline")) {
    return make_default_pipeline();
  }
  const toml::table& table = get_table(document.at("pipeline"), "pipeline");
  check_keys(table, "pipeline", {"call_timeout_s", "stages"});
  const toml::node* const timeout = table.get("call_timeout_s");
  PipelineSpec pipeline =
      timeout != nullptr && !table.contains("stages") ? make_default_pipeline() : parse_stages(table, base_directory);
  if (timeout != nullptr) {
    const int64_t timeout_s = timeout->value_exact<int64_t>().value_or(0);
    if (timeout_s < 1 || timeout_s > PipelineSpec::kMaxCallTimeoutS) {
      throw_config_error(timeout->source(), fmt::format("pipeline.call_timeout_s must be an integer from 1 to {}",
                                                        PipelineSpec::kMaxCallTimeoutS));
    }
    pipeline.call_timeout_s = timeout_s;
  }
  return pipeline;
}

PipelineSpec read_pipeline_config(const std::filesystem::path& path) {
  return parse_pipeline_file(parse_toml_file(path), path);
}

PipelineSpec read_pipeline_or_rules(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  const toml::table document = parse_toml_text(text, path);
  if (document.contains("pipeline") || !is_rules_document(document)) {
    return parse_pipeline_file(document, path);
  }
  PipelineSpec pipeline = make_default_pipeline();
  pipeline.stages.back().settings_json = nlohmann::json{{"rules", text}}.dump();
  add_default_settings(pipeline);
  return pipeline;
}

void add_default_settings(PipelineSpec& pipeline) {
  forward_payload_by_default(pipeline);
  for (StageSpec& stage : pipeline.stages) {
    if (stage.type == "classification") {
      stage.settings_json = add_classification_revision(stage.settings_json);
    }
  }
}

}  // namespace eagerpipe
