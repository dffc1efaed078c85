#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// Throws Error (kBadConfiguration) with the path and the cause.
std::string read_file(const std::filesystem::path& path);

/// Replaces `path` atomically and durably with a file that only its owner can read. Throws std::system_error or Error.
void write_private_file(const std::filesystem::path& path, std::string_view content);

/// Makes the names in `directory` durable. Throws Error (kFailure).
void synchronize_directory(const std::filesystem::path& directory);
/// Creates `directory` and its missing parents so that they survive a power loss. Throws Error (kFailure).
void create_durable_directory(const std::filesystem::path& directory);

/// Unless `is_successful`, throws Error (kFailure) with the message "cannot ACTION PATH" and the cause in errno.
void check_file_operation(bool is_successful, std::string_view action, const std::filesystem::path& path);

enum class LockMode : uint8_t { kWait, kFailIfLocked };

/// Opens an existing directory with an exclusive lock, which lasts as long as the descriptor. After a failure the
/// descriptor is invalid and errno has the cause: EWOULDBLOCK if the directory is locked.
FileDescriptor lock_directory(const std::filesystem::path& directory, LockMode mode);

/// Raises this process's soft limit of open files to its hard limit, and grows its descriptor table in advance.
void raise_descriptor_limit();

}  // namespace eagerpipe
