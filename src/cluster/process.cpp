#include "cluster/process.h"

#include <csignal>
#include <cstring>
#include <fstream>

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace eagerpipe {
namespace {

/// Only async-signal-safe calls are allowed here. Writes errno to `error_pipe` if the program cannot run.
[[noreturn]] void run_child(char* const* arguments, char* const* environment, int input, int output, int error_pipe,
                            bool is_bound_to_parent) {
  if (is_bound_to_parent) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  setsid();
  // A shell starts background jobs with SIGINT ignored, and the parent may block it.
  std::signal(SIGINT, SIG_DFL);
  sigset_t no_signals{};
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execvpe(arguments[0], arguments, environment);
  const int error = errno;
  _exit(write(error_pipe, &error, sizeof error));
}

/// Ends with a null pointer.
std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  for (size_t index = 0; index < strings.size(); ++index) {
    pointers[index] = const_cast<char*>(strings[index].c_str());
  }
  return pointers;
}

}  // namespace

pid_t spawn_process(const std::vector<std::string>& command, const std::filesystem::path& log_path,
                    bool is_bound_to_parent, const std::vector<std::string>& extra_environment) {
  const std::vector<char*> arguments = make_pointer_array(command);
  std::vector<char*> environment = make_pointer_array(extra_environment);
  char** environment_end = environ;
  while (*environment_end != nullptr) {
    ++environment_end;
  }
  environment.insert(environment.begin(), environ, environment_end);
  const FileDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor output(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  std::array<int, 2> error_pipe{-1, -1};
  const pid_t pid = output.is_valid() && pipe2(error_pipe.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (pid == 0) {
    run_child(arguments.data(), environment.data(), input.get(), output.get(), error_pipe[1], is_bound_to_parent);
  }
  int error = errno;
  const FileDescriptor error_reader(error_pipe[0]);
  close(error_pipe[1]);
  if (pid < 0 || read(error_reader.get(), &error, sizeof error) > 0) {
    throw Error(ExitCode::kFailure, pid > 0 && error == ENOENT
                                        ? fmt::format("{} is not installed, or not in PATH", command.front())
                                        : fmt::format("cannot run {} with output to {}: {}", command.front(),
                                                      log_path.string(), std::strerror(error)));
  }
  return pid;
}

uint64_t find_start_ticks(pid_t pid) {
  if (pid <= 0) {
    return 0;
  }
  waitpid(pid, nullptr, WNOHANG);
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  // proc(5) numbers the fields from 1. The second, the name in parentheses, may contain spaces.
  constexpr size_t kState = 3 - 2;
  constexpr size_t kThreadCount = 20 - 2;
  constexpr size_t kStartTime = 22 - 2;
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && std::stoi(fields[kThreadCount]) <= 1)) {
    return 0;
  }
  return std::stoull(fields[kStartTime]);
}

}  // namespace eagerpipe
