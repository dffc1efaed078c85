#pragma once

#include <string>

#include "eagerpipe/stage.h"

namespace eagerpipe {

/// Labels flows, raises alerts and writes JSON Lines. A StageFactory; docs/classification.md lists its settings.
std::unique_ptr<Stage> create_classification_stage(std::string_view settings_json);

/// Returns the settings of a new pipeline version: `settings_json`, an object, with the current SettingsRevision if it
/// has rules or a model and names no revision.
std::string add_classification_revision(std::string_view settings_json);

}  // namespace eagerpipe
