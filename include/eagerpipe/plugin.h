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

/// What a plugin reads of the flows' payload. One that declares nothing gets all payload if it gets any.
enum class PayloadNeed : uint8_t {
  /// The plugin ignores payload records, so `reassembly` forwards only what `decode` needs.
  kNone,
  /// The stages before the plugin forward every payload byte. A pipeline in which they cannot is refused.
  kAll,
};

}  // namespace eagerpipe

/// Exports `factory`, a StageFactory. Use it once in a plugin, outside any namespace.
#define EAGERPIPE_DEFINE_PLUGIN(factory)                                                         \
  extern "C" [[gnu::visibility("default")]] const eagerpipe::PluginDescriptor eagerpipe_plugin { \
    eagerpipe::kPluginApiVersion, (factory)                                                      \
  }

/// Exports `need`, a PayloadNeed. Use it at most once in a plugin, outside any namespace.
#define EAGERPIPE_DECLARE_PAYLOAD_NEED(need) \
  extern "C" [[gnu::visibility("default")]] const eagerpipe::PayloadNeed eagerpipe_payload_need = (need)
