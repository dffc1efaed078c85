#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace eagerpipe {

/// Throws Error (kBadConfiguration) with the path and the cause.
std::string read_file(const std::filesystem::path& path);

/// Replaces `path` atomically with a file that only its owner can read. Throws std::system_error.
void write_private_file(const std::filesystem::path& path, std::string_view content);

}  // namespace eagerpipe
