#include "controller/indicator_edits.h"

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "access/credentials.h"
#include "access/digest.h"
#include "base/error.h"

namespace eagerpipe {
namespace {

/// Each node of the stage holds all sets in memory, at 19 bytes per entry.
constexpr uint64_t kMaxTotalEntryCount = 100'000'000;
constexpr size_t kMaxSetCount = 10'000;

const StageSpec& get_classification_stage(const ClusterMap& map) {
  const StageSpec* const stage = map.pipelines.back().find_classification_stage();
  if (stage == nullptr) {
    throw Error(ExitCode::kBadInput, "the pipeline has no stage of type classification");
  }
  return *stage;
}

void check_limits(const std::vector<IndicatorSetSpec>& sets) {
  uint64_t entry_count = 0;
  for (const IndicatorSetSpec& set : sets) {
    entry_count += set.entry_count;
  }
  if (sets.size() > kMaxSetCount || entry_count > kMaxTotalEntryCount) {
    throw Error(ExitCode::kBadInput,
                fmt::format("the cluster would have {} indicator sets with {} entries; the limits are {} and {}",
                            sets.size(), entry_count, kMaxSetCount, kMaxTotalEntryCount));
  }
}

}  // namespace

PipelineSpec change_indicator_set(const ClusterMap& map, const nlohmann::json& arguments) {
  const IndicatorSetSpec set{arguments.at("tenant"), arguments.at("name"), arguments.at("digest"),
                             arguments.value("entry_count", uint32_t{0})};
  if (!is_valid_name(set.name) || !(set.tenant.empty() || is_valid_name(set.tenant))) {
    throw Error(ExitCode::kBadInput,
                fmt::format("set {:?} of tenant {:?} is invalid; expected names of 1 to 64 letters, "
                            "digits, '_' or '-'",
                            set.name, set.tenant));
  }
  const PipelineSpec& current = map.pipelines.back();
  PipelineSpec pipeline = current;
  auto& sets = pipeline.stages[&get_classification_stage(map) - current.stages.data()].indicator_sets;
  std::erase_if(sets, [&](const IndicatorSetSpec& other) {
    return (other.tenant == set.tenant && other.name == set.name) || map.is_tenant_deleted(other.tenant);
  });
  if (!set.file_name.empty()) {
    check_sha256_hex(set.file_name);
    if (map.is_tenant_deleted(set.tenant)) {
      throw Error(ExitCode::kBadInput, fmt::format("tenant {} is deleted", set.tenant));
    }
    sets.insert(std::ranges::lower_bound(sets, set), set);
    check_limits(sets);
  }
  pipeline.version += pipeline == current ? 0 : 1;
  return pipeline;
}

nlohmann::json list_indicators(const ClusterMap& map) {
  const StageSpec none;
  const StageSpec& stage =
      map.pipelines.back().find_classification_stage() != nullptr ? get_classification_stage(map) : none;
  nlohmann::json sets = nlohmann::json::array();
  for (const IndicatorSetSpec& set : stage.indicator_sets) {
    sets.push_back(
        {{"tenant", set.tenant}, {"name", set.name}, {"digest", set.file_name}, {"entry_count", set.entry_count}});
  }
  return {{"sets", sets}, {"role", stage.role}, {"settings_json", stage.settings_json}};
}

}  // namespace eagerpipe
