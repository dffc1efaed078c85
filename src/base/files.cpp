#include "base/files.h"

#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/error.h"

namespace eagerpipe {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  content.reserve(error ? 0 : size);
  for (std::array<char, 16U << 10> buffer; file.read(buffer.data(), buffer.size()).gcount() > 0;) {
    content.append(buffer.data(), file.gcount());
  }
  // A read error must not pass for the end of the file.
  if (!file.eof() || file.bad()) {
    throw Error(ExitCode::kBadConfiguration, fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  }
  return content;
}

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".new";
  const int descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  std::FILE* file = descriptor < 0 ? nullptr : fdopen(descriptor, "w");
  if (file == nullptr) {
    throw fmt::system_error(errno, "cannot create {}", temporary_path);
  }
  const bool is_written = std::fwrite(content.data(), 1, content.size(), file) == content.size() &&
                          std::fflush(file) == 0 && fsync(descriptor) == 0;
  if (std::fclose(file) != 0 || !is_written) {
    throw fmt::system_error(errno, "cannot write {}", temporary_path);
  }
  std::filesystem::rename(temporary_path, path);
  synchronize_directory(std::filesystem::absolute(path).parent_path());
}

void synchronize_directory(const std::filesystem::path& directory) {
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check_file_operation(descriptor.is_valid() && fsync(descriptor.get()) == 0, "synchronize", directory);
}

void create_durable_directory(const std::filesystem::path& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  if (std::error_code error; !std::filesystem::is_directory(path, error)) {
    create_durable_directory(path.parent_path());
    std::filesystem::create_directory(path, error);
    errno = error == std::errc::file_exists ? ENOTDIR : error.value();
    check_file_operation(!error, "create", path);
    synchronize_directory(path.parent_path());
  }
}

void check_file_operation(bool is_successful, std::string_view action, const std::filesystem::path& path) {
  if (!is_successful) {
    throw Error(ExitCode::kFailure, fmt::format("cannot {} {}: {}", action, path.string(), std::strerror(errno)));
  }
}

FileDescriptor lock_directory(const std::filesystem::path& directory, LockMode mode) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_valid() && flock(lock.get(), mode == LockMode::kWait ? LOCK_EX : LOCK_EX | LOCK_NB) != 0) {
    return FileDescriptor();
  }
  return lock;
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once there are several threads, each growth of the table makes those that open a socket wait for an RCU grace
  // period, which takes tens of milliseconds.
  constexpr rlim_t kTableSize = 1U << 16;
  const FileDescriptor highest(
      fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(kTableSize, limit.rlim_cur)) - 1));
}

}  // namespace eagerpipe
