#include "tap/directory_listing.h"

#include <cerrno>
#include <memory>

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/files.h"
#include "base/hash.h"
#include "base/time.h"

namespace eagerpipe {
namespace {

/// Above the granularity of timestamps with and without a fraction of a second.
constexpr Duration kFineTimestampMargin = 50ms;
constexpr Duration kCoarseTimestampMargin = 3s;

int64_t convert_to_ns(const timespec& time) {
  return time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec;
}

FileAttributes convert_status(const struct stat& status) {
  return {static_cast<uint64_t>(status.st_size), convert_to_ns(status.st_mtim), convert_to_ns(status.st_ctim)};
}

/// Device numbers change across reboots, so only that of a link to another file system is included.
uint64_t compute_file_id(const struct stat& status, const struct stat& directory_status) {
  return status.st_ino ^ (status.st_dev == directory_status.st_dev ? 0 : mix_bits(status.st_dev));
}

}  // namespace

std::vector<ListedFile> list_files(const std::filesystem::path& directory) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(directory.c_str()), ::closedir);
  struct stat directory_status {};
  check_file_operation(stream != nullptr && ::fstat(::dirfd(stream.get()), &directory_status) == 0, "list", directory);
  // Every name is read before any status, so a file's last bytes are listed no later than its successor.
  std::vector<ListedFile> entries;
  errno = 0;
  while (const dirent* entry = ::readdir(stream.get())) {
    if (entry->d_name[0] != '.') {
      entries.push_back({.name = entry->d_name});
    }
  }
  check_file_operation(errno == 0, "list", directory);
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  std::erase_if(entries, [&](ListedFile& entry) {
    struct stat status {};
    const auto read_status = [&](int flags) {
      return ::fstatat(::dirfd(stream.get()), entry.name.c_str(), &status, flags) == 0 || errno == ENOENT ||
             errno == ELOOP || errno == ESTALE || errno == ENOTDIR;
    };
    // A link to an inaccessible file is listed, so that only the attempt to open it fails.
    if (!read_status(0)) {
      check_file_operation(read_status(AT_SYMLINK_NOFOLLOW), "examine", directory / entry.name);
    }
    entry.file_id = compute_file_id(status, directory_status);
    entry.status = convert_status(status);
    entry.is_status_reliable = std::chrono::abs(now - Duration(entry.status.change_time_ns)) >
                               (status.st_ctim.tv_nsec == 0 ? kCoarseTimestampMargin : kFineTimestampMargin);
    return !S_ISREG(status.st_mode) && !S_ISLNK(status.st_mode);
  });
  return entries;
}

std::optional<FileAttributes> get_file_status(const FileDescriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 ? std::optional(convert_status(status)) : std::nullopt;
}

bool has_file_id(const FileDescriptor& file, const std::filesystem::path& directory, uint64_t file_id) {
  struct stat status {};
  struct stat directory_status {};
  return ::fstat(file.get(), &status) == 0 && ::stat(directory.c_str(), &directory_status) == 0 &&
         compute_file_id(status, directory_status) == file_id;
}

}  // namespace eagerpipe
