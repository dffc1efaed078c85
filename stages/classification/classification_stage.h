#pragma once

#include <set>
#include <string>

#include "eagerpipe/stage.h"
#include "stages/classification/tenant_indicators.h"

namespace eagerpipe {

/// Labels flows, raises alerts and writes JSON Lines. docs/classification.md lists its settings. Throws as a
/// StageFactory.
std::unique_ptr<Stage> create_classification_stage(std::string_view settings_json,
                                                   const std::vector<NamedIndicatorSet>& indicator_sets = {});

/// The names of the indicator sets that the rules in `settings_json` test. Throws as a StageFactory.
std::set<std::string> list_tested_set_names(std::string_view settings_json);

/// Returns the settings of a new pipeline version: `settings_json`, an object, with the current SettingsRevision if it
/// has rules or a model and names no revision.
std::string add_classification_revision(std::string_view settings_json);

}  // namespace eagerpipe
