#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

/// Names one version of an indicator set. A pipeline version fixes it, so a replay has the same entries (I9).
struct IndicatorSetSpec {
  /// Empty if it applies to all tenants.
  std::string tenant;
  std::string name;
  /// In a cluster, the SHA-256 of the compiled set. For `analyze`, a path.
  std::string file_name;
  uint32_t entry_count = 0;

  auto operator<=>(const IndicatorSetSpec&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, name, file_name, entry_count);
  }
};

struct StageSpec {
  /// The role of the nodes that run this stage.
  std::string role;
  /// The name of a built-in stage, or the path of a plugin.
  std::string type;
  /// A JSON object. It holds the text of rule and model files, so a spec is self-contained.
  std::string settings_json = "{}";
  /// Of a classification stage; sorted. Neither this nor the next is in `serialize`, which has the fields of 0.1.0.
  std::vector<IndicatorSetSpec> indicator_sets;
  /// Where the sets' files are. Each node sets it for itself.
  std::string indicator_directory;

  bool is_plugin() const { return type.ends_with(".so"); }
  bool is_classification() const { return type == "classification"; }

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

  /// Null if there is none.
  const StageSpec* find_classification_stage() const {
    const auto stage = std::ranges::find_if(stages, &StageSpec::is_classification);
    return stage != stages.end() ? &*stage : nullptr;
  }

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
