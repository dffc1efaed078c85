#pragma once

#include <optional>
#include <string>

#include "eagerpipe/plugin.h"

namespace eagerpipe {

struct Plugin {
  StageFactory create_stage = nullptr;
  /// Empty if the plugin declares nothing.
  std::optional<PayloadNeed> payload_need;
};

/// Loads each path once. A library stays loaded until the process ends, because its stages and exceptions refer to its
/// code. Two plugins share no variable, even if they are builds of the same source. Thread-safe. Throws
/// std::invalid_argument.
Plugin load_plugin(const std::string& path);

}  // namespace eagerpipe
