// For LD_PRELOAD. The file that EAGERPIPE_FILE_FAULT names has "ACTION PATTERN NUMBER", which applies to each file
// whose path contains PATTERN:
//   short: a read returns at most NUMBER bytes.
//   error: a read ends before the offset NUMBER, and fails there with EIO.
//   stop:  a read that reaches the offset NUMBER removes the fault, and stops the process with SIGSTOP.
//   terminate: a read removes the fault, and raises SIGTERM twice, as timeout(1) does.
//   sync:  fdatasync removes the fault, and fails with EIO.
//   write: pwritev fails with EIO.
//   full:  pwritev fails with ENOSPC.
#undef _FORTIFY_SOURCE

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdlib>
#include <sstream>
#include <string>

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

namespace {

struct Fault {
  std::string action;
  off_t number = 0;
};

const char* get_fault_path() {
  const char* const path = std::getenv("EAGERPIPE_FILE_FAULT");
  return path == nullptr ? "" : path;
}

Fault find_fault(int descriptor) {
  const int file = ::open(get_fault_path(), O_RDONLY | O_CLOEXEC);
  if (file < 0) {
    return {};
  }
  std::array<char, PATH_MAX> text{};
  ::syscall(SYS_read, file, text.data(), text.size() - 1);
  ::close(file);
  Fault fault;
  std::string pattern;
  std::istringstream fields(text.data());
  std::array<char, PATH_MAX> path{};
  const bool is_match =
      fields >> fault.action >> pattern >> fault.number &&
      ::readlink(("/proc/self/fd/" + std::to_string(descriptor)).c_str(), path.data(), path.size() - 1) > 0 &&
      std::string(path.data()).find(pattern) != std::string::npos;
  return is_match ? fault : Fault{};
}

/// Returns false if the read fails.
bool apply_read_fault(int descriptor, off_t offset, size_t& size) {
  const Fault fault = find_fault(descriptor);
  if (fault.action == "short") {
    size = std::min<size_t>(size, fault.number);
  } else if (fault.action == "error" && offset < fault.number) {
    size = std::min<size_t>(size, fault.number - offset);
  } else if (fault.action == "error") {
    errno = EIO;
    return false;
  } else if (fault.action == "stop" && offset + static_cast<off_t>(size) > fault.number) {
    ::unlink(get_fault_path());
    std::raise(SIGSTOP);
  } else if (fault.action == "terminate") {
    ::unlink(get_fault_path());
    std::raise(SIGTERM);
    std::raise(SIGTERM);
  }
  return true;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" ssize_t read(int descriptor, void* buffer, size_t size) {
  return apply_read_fault(descriptor, ::lseek(descriptor, 0, SEEK_CUR), size)
             ? ::syscall(SYS_read, descriptor, buffer, size)
             : -1;
}

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return apply_read_fault(descriptor, offset, size) ? ::syscall(SYS_pread64, descriptor, buffer, size, offset) : -1;
}

extern "C" ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  const std::string action = find_fault(descriptor).action;
  if (action != "write" && action != "full") {
    return ::syscall(SYS_pwritev, descriptor, parts, count, offset, 0);
  }
  errno = action == "full" ? ENOSPC : EIO;
  return -1;
}

extern "C" int fdatasync(int descriptor) {
  if (find_fault(descriptor).action != "sync") {
    return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
  }
  ::unlink(get_fault_path());
  errno = EIO;
  return -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
