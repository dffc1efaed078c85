// Makes a shared library a stage. See docs/writing-a-stage.md.
#pragma once

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Increases with every change of stage.h, stream.h or a record type that a compiled plugin would notice.
inline constexpr uint32_t kPluginApiVersion = 1;

/// `api_version` stays the first member in every version.
struct PluginDescriptor {
  uint32_t api_version = 0;
  StageFactory create_stage = nullptr;
};

}  // namespace eagerpipe

/// Exports `factory`, a StageFactory. Use it once in a plugin, outside any namespace.
#define EAGERPIPE_DEFINE_PLUGIN(factory)                                                         \
  extern "C" [[gnu::visibility("default")]] const eagerpipe::PluginDescriptor eagerpipe_plugin { \
    eagerpipe::kPluginApiVersion, (factory)                                                      \
  }
