#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

struct StageSpec {
  /// The role of the nodes that run this stage.
  std::string role;
  /// The name of a built-in stage, or the path of a plugin.
  std::string type;
  /// A JSON object. It holds the text of rule and model files, so a spec is self-contained.
  std::string settings_json = "{}";

  bool is_plugin() const { return type.ends_with(".so"); }

  bool operator==(const StageSpec&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(role, type, settings_json);
  }
};

struct PipelineSpec {
  static constexpr uint32_t kDefaultCallTimeoutS = 10;
  static constexpr uint32_t kMaxCallTimeoutS = 3600;

  uint32_t version = 1;
  std::vector<StageSpec> stages;
  /// The time limit of each call of stage code, in a node and in a child process alike (I13). At least 1.
  uint32_t call_timeout_s = kDefaultCallTimeoutS;

  bool operator==(const PipelineSpec&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, stages);
  }

  /// See routing/cluster_map.h.
  template <class Archive>
  void serialize_extension(Archive& archive) {
    archive(call_timeout_s);
  }
};

/// The four capture stages with default settings.
inline PipelineSpec make_default_pipeline() {
  PipelineSpec pipeline;
  for (const char* name : {"reassembly", "decode", "feature_extraction", "classification"}) {
    pipeline.stages.push_back({.role = name, .type = name});
  }
  return pipeline;
}

}  // namespace eagerpipe
