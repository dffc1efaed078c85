#include "pipeline/stage_registry.h"

#include <map>
#include <ranges>
#include <stdexcept>

#include <fmt/format.h>

#include "pipeline/indicator_loader.h"
#include "pipeline/plugin_loader.h"
#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "stages/reassembly/reassembly_stage.h"
#include "stages/synthetic/synthetic_stage.h"

namespace eagerpipe {

std::unique_ptr<Stage> create_stage(const StageSpec& spec) {
  if (spec.is_plugin()) {
    return load_plugin(spec.type).create_stage(spec.settings_json);
  }
  if (spec.is_classification()) {
    return create_classification_stage(spec.settings_json, load_indicator_sets(spec));
  }
  static const std::map<std::string_view, StageFactory> kFactories{
      {"decode", create_decode_stage},
      {"feature_extraction", create_feature_extraction_stage},
      {"reassembly", create_reassembly_stage},
      {"synthetic", create_synthetic_stage},
  };
  if (const auto factory = kFactories.find(spec.type); factory != kFactories.end()) {
    return factory->second(spec.settings_json);
  }
  throw std::invalid_argument(fmt::format(
      "unknown stage type \"{}\"; a plugin's path ends in .so, and the built-in types are classification, {}",
      spec.type, fmt::join(std::views::keys(kFactories), ", ")));
}

}  // namespace eagerpipe
