// Reads a PipelineSpec from TOML:
//
//   [pipeline]
//   call_timeout_s = 10
//
//   [[pipeline.stages]]
//   role = "classification"           # default: the type
//   type = "classification"
//   settings = { rules_file = "rules.toml" }
//
// A setting `X_file = "path"` becomes `X` with that file's text.
#pragma once

#include <filesystem>

#include <toml++/toml.h>

#include "protocol/pipeline_spec.h"

namespace eagerpipe {

/// Reads the `pipeline` table of `document` and ignores its other keys. Without one, returns the default pipeline.
/// Relative paths start at `base_directory`. Throws Error (kBadConfiguration), naming the key, if the table is wrong.
/// Loads the plugins, for their declarations. Does not check the stages' settings: create_stage does.
PipelineSpec parse_pipeline_config(const toml::table& document, const std::filesystem::path& base_directory);

/// The same, from the file at `path`, which must have that table.
PipelineSpec read_pipeline_config(const std::filesystem::path& path);
/// The file may also be one of classification rules, which the default pipeline then gets.
PipelineSpec read_pipeline_or_rules(const std::filesystem::path& path);

/// Completes the settings of a new pipeline version. A stored version keeps the defaults of the release that made it,
/// so the current ones must be explicit.
void add_default_settings(PipelineSpec& pipeline);

}  // namespace eagerpipe
