#pragma once

#include <filesystem>

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace eagerpipe::bench {

/// A new directory that a child process removes when this object is destroyed or its process dies, even by SIGKILL.
class ScratchDirectory {
 public:
  /// Forks, so the process must have one thread. Throws std::system_error.
  explicit ScratchDirectory(const std::filesystem::path& parent);
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  /// Waits for the removal.
  ~ScratchDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  /// The child waits for the end of this pipe.
  FileDescriptor lifetime_pipe_;
  pid_t remover_pid_ = 0;
};

}  // namespace eagerpipe::bench
