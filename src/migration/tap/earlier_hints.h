// What versions 0.2.0 and 0.3.0 stored beside a name's spools, in its `stream_directory`.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "tap/chunk_source.h"

namespace eagerpipe {

/// Version 0.2.0 kept only the head of a name's last live input, and that of its last regular file.
std::vector<Bytes> load_earlier_heads(const std::filesystem::path& stream_directory);

/// Version 0.3.0 kept one Acceptance for a name's directory, and one for its other live input.
std::optional<Acceptance> load_earlier_acceptance(const std::filesystem::path& stream_directory, uint64_t name_hash,
                                                  bool is_directory);

}  // namespace eagerpipe
