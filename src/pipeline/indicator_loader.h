#pragma once

#include <filesystem>

#include "protocol/pipeline_spec.h"
#include "stages/classification/indicator_list.h"
#include "stages/classification/tenant_indicators.h"

namespace eagerpipe {

/// Reads a list or a compiled set. Throws std::invalid_argument, which names the file.
std::shared_ptr<const IndicatorSet> read_indicator_file(const std::filesystem::path& path,
                                                        const InvalidLineHandler& handle_invalid_line = nullptr);

/// Returns the sets of `stage`, which a process's stages share. On a node, it waits a few seconds for files that are
/// still being fetched. Thread-safe. Throws std::invalid_argument.
std::vector<NamedIndicatorSet> load_indicator_sets(const StageSpec& stage);

}  // namespace eagerpipe
