#pragma once

#include <filesystem>

#include "bench/scenario/random.h"

namespace eagerpipe::bench {

/// Copies a directory that a running node writes to. A file that vanishes meanwhile is left out.
void copy_live_directory(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Inverts one random byte in every 64 KiB of every file below `directory`.
void corrupt_files(const std::filesystem::path& directory, Random random);

}  // namespace eagerpipe::bench
