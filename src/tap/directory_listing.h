#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// Changes whenever a file does.
struct FileAttributes {
  uint64_t size = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;

  bool operator==(const FileAttributes&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(size, modification_time_ns, change_time_ns);
  }
};

struct ListedFile {
  /// Identifies the inode.
  uint64_t file_id = 0;
  std::string name;
  FileAttributes status;
  /// A file can change within its timestamps' granularity without changing them. This one is older than that.
  bool is_status_reliable = false;
};

/// The regular files of `directory` that are not hidden. Throws Error.
std::vector<ListedFile> list_files(const std::filesystem::path& directory);

std::optional<FileAttributes> get_file_status(const FileDescriptor& file);
/// Whether `file` is the one that a listing of `directory` gave `file_id`.
bool has_file_id(const FileDescriptor& file, const std::filesystem::path& directory, uint64_t file_id);

}  // namespace eagerpipe
