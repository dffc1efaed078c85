#include "bench/hosts/scratch_directory.h"

#include <csignal>
#include <thread>

#include <fcntl.h>
#include <sys/wait.h>

#include "base/time.h"

namespace eagerpipe::bench {
namespace {

[[noreturn]] void remove_at_end_of_pipe(int pipe_descriptor, const std::filesystem::path& path) {
  // A signal to the process group or the session of the runner must not end this process.
  setsid();
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(signal_number, SIG_IGN);
  }
  dup2(pipe_descriptor, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  char byte = 0;
  while (read(STDIN_FILENO, &byte, 1) != 0) {
  }
  // A node that is being killed may still create a file.
  std::error_code error;
  for (int attempt = 0; attempt < 100 && std::filesystem::exists(path, error); ++attempt) {
    std::filesystem::remove_all(path, error);
    std::this_thread::sleep_for(50ms);
  }
  std::_Exit(0);
}

}  // namespace

ScratchDirectory::ScratchDirectory(const std::filesystem::path& parent) {
  std::string name = parent / "eagerpipe-bench-XXXXXX";
  int descriptors[2];
  remover_pid_ = pipe2(descriptors, O_CLOEXEC) == 0 && mkdtemp(name.data()) != nullptr ? fork() : -1;
  if (remover_pid_ < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a directory in " + parent.string());
  }
  path_ = std::filesystem::absolute(name);
  if (remover_pid_ == 0) {
    remove_at_end_of_pipe(descriptors[0], path_);
  }
  close(descriptors[0]);
  lifetime_pipe_ = FileDescriptor(descriptors[1]);
}

ScratchDirectory::~ScratchDirectory() {
  lifetime_pipe_ = FileDescriptor();
  waitpid(remover_pid_, nullptr, 0);
}

}  // namespace eagerpipe::bench
