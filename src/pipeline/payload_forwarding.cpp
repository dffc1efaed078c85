#include "pipeline/payload_forwarding.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "pipeline/plugin_loader.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr const char* kSetting = "forward_payload";
constexpr std::string_view kReassembly = "reassembly";
constexpr std::string_view kDecode = "decode";

/// Null if the stage has no such setting. Settings that are no JSON object are left to the stage's factory to refuse.
json get_forwarding(const StageSpec& stage) {
  const json settings = json::parse(stage.settings_json, nullptr, false);
  return settings.is_object() ? settings.value(kSetting, json()) : json();
}

void set_default_forwarding(StageSpec& stage, const json& value) {
  json settings = json::parse(stage.settings_json, nullptr, false);
  if (settings.is_object() && settings.emplace(kSetting, value).second) {
    stage.settings_json = settings.dump();
  }
}

bool hashes_http_files(const StageSpec& stage) {
  if (stage.type != kDecode) {
    return false;
  }
  const json settings = json::parse(stage.settings_json, nullptr, false);
  const json protocols = settings.is_object() ? settings.value("file_protocols", json()) : json();
  return std::find(protocols.begin(), protocols.end(), "http") != protocols.end();
}

/// The plugins that get the payload records of the stage with index `stage_index`.
std::vector<std::string> list_payload_readers(const PipelineSpec& pipeline, size_t stage_index) {
  std::vector<std::string> paths;
  for (size_t index = stage_index + 1; index < pipeline.stages.size(); ++index) {
    const StageSpec& stage = pipeline.stages[index];
    if (stage.is_plugin()) {
      paths.push_back(stage.type);
    } else if (stage.type != kDecode || get_forwarding(stage) != true) {
      break;
    }
  }
  return paths;
}

void forward_all_payload_to(PipelineSpec& pipeline, size_t plugin_index) {
  const std::string& role = pipeline.stages[plugin_index].role;
  for (size_t index = 0; index < plugin_index; ++index) {
    StageSpec& stage = pipeline.stages[index];
    if (stage.is_plugin()) {
      continue;
    }
    if (stage.type != kReassembly && stage.type != kDecode) {
      throw std::invalid_argument(
          fmt::format("the plugin of stage {} needs all payload, so it must precede stage {}", role, stage.role));
    }
    const json required = stage.type == kDecode ? json(true) : json("all");
    set_default_forwarding(stage, required);
    if (const json actual = get_forwarding(stage); actual != required) {
      throw std::invalid_argument(fmt::format("the plugin of stage {} needs all payload, but stage {} has {} = {}",
                                              role, stage.role, kSetting, actual.dump()));
    }
  }
}

}  // namespace

void apply_payload_declarations(PipelineSpec& pipeline) {
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    const StageSpec& stage = pipeline.stages[index];
    if (stage.is_plugin() && load_plugin(stage.type).payload_need == PayloadNeed::kAll) {
      forward_all_payload_to(pipeline, index);
    }
  }
  const auto needs_no_payload = [](const std::string& path) {
    return load_plugin(path).payload_need == PayloadNeed::kNone;
  };
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    const std::vector<std::string> readers = list_payload_readers(pipeline, index);
    StageSpec& stage = pipeline.stages[index];
    if ((stage.type == kReassembly || stage.type == kDecode) && !readers.empty() &&
        std::ranges::all_of(readers, needs_no_payload)) {
      set_default_forwarding(stage, stage.type == kDecode ? json(false) : json("decodable"));
    }
  }
}

void forward_payload_by_default(PipelineSpec& pipeline) {
  for (size_t index = 0; index < pipeline.stages.size(); ++index) {
    if (pipeline.stages[index].type == kDecode && !list_payload_readers(pipeline, index).empty()) {
      set_default_forwarding(pipeline.stages[index], true);
    }
  }
}

StageSpec resolve_stage_spec(const PipelineSpec& pipeline, size_t stage_index) {
  StageSpec stage = pipeline.stages[stage_index];
  if (stage.type == kReassembly && !list_payload_readers(pipeline, stage_index).empty()) {
    set_default_forwarding(stage, "all");
  }
  // "decodable" includes whatever `decode` is set to read.
  if (const json forwarding = get_forwarding(stage); stage.type == kReassembly &&
                                                     (forwarding.is_null() || forwarding == "decodable") &&
                                                     std::ranges::any_of(pipeline.stages, hashes_http_files)) {
    if (json settings = json::parse(stage.settings_json, nullptr, false); settings.is_object()) {
      settings[kSetting] = "files";
      stage.settings_json = settings.dump();
    }
  }
  return stage;
}

}  // namespace eagerpipe
