#include "pipeline/stage_registry.h"

#include <map>
#include <ranges>
#include <stdexcept>

#include <dlfcn.h>
#include <fmt/format.h>

#include "eagerpipe/plugin.h"
#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "stages/reassembly/reassembly_stage.h"
#include "stages/synthetic/synthetic_stage.h"

namespace eagerpipe {
namespace {

/// The library stays loaded until the process ends, because its stages and exceptions refer to its code.
StageFactory load_plugin(const std::string& path) {
  void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    throw std::invalid_argument(fmt::format("cannot load the plugin: {}", dlerror()));
  }
  const auto* const plugin = static_cast<const PluginDescriptor*>(dlsym(library, "eagerpipe_plugin"));
  if (plugin == nullptr) {
    throw std::invalid_argument(fmt::format("{} is not a plugin: it lacks EAGERPIPE_DEFINE_PLUGIN", path));
  }
  if (plugin->api_version != kPluginApiVersion) {
    throw std::invalid_argument(fmt::format("the plugin {} was built for API version {}; rebuild it for version {}",
                                            path, plugin->api_version, kPluginApiVersion));
  }
  return plugin->create_stage;
}

}  // namespace

std::unique_ptr<Stage> create_stage(const StageSpec& spec) {
  if (spec.is_plugin()) {
    return load_plugin(spec.type)(spec.settings_json);
  }
  static const std::map<std::string_view, StageFactory> kFactories{
      {"classification", create_classification_stage},
      {"decode", create_decode_stage},
      {"feature_extraction", create_feature_extraction_stage},
      {"reassembly", create_reassembly_stage},
      {"synthetic", create_synthetic_stage},
  };
  if (const auto factory = kFactories.find(spec.type); factory != kFactories.end()) {
    return factory->second(spec.settings_json);
  }
  throw std::invalid_argument(
      fmt::format("unknown stage type \"{}\"; a plugin's path ends in .so, and the built-in types are {}", spec.type,
                  fmt::join(std::views::keys(kFactories), ", ")));
}

}  // namespace eagerpipe
