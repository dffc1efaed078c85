#include "runtime/splice_pipe.h"

#include <algorithm>
#include <array>
#include <optional>

#include <fcntl.h>

#include "base/error.h"
#include "base/sigpipe_blocker.h"

namespace eagerpipe {
namespace {

/// Holds a full frame. A user's pipes may total 64 MiB by default.
constexpr int kPipeBytes = 512 << 10;

}  // namespace

SplicePipe::SplicePipe() : null_device_(open("/dev/null", O_WRONLY | O_CLOEXEC)) {
  std::array<int, 2> ends{};
  if (!null_device_.is_valid() || pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
    return;
  }
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  // Some container runtimes filter vmsplice.
  const iovec probe{ends.data(), 1};
  is_usable_ = fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeBytes) >= 0 &&
               vmsplice(write_end_.get(), &probe, 1, SPLICE_F_NONBLOCK) == 1 && transfer(null_device_, 1) == 1;
  struct sigaction action {};
  is_sigpipe_ignored_ = sigaction(SIGPIPE, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

ssize_t SplicePipe::send(const FileDescriptor& socket, std::span<iovec> vectors, size_t min_referenced_bytes) {
  std::optional<SigpipeBlocker> sigpipe_blocker;
  if (!is_sigpipe_ignored_) {
    sigpipe_blocker.emplace();
  }
  ssize_t total_size = 0;
  while (!vectors.empty()) {
    const auto size = static_cast<ssize_t>(fill(vectors, min_referenced_bytes));
    const ssize_t sent_size = std::max<ssize_t>(transfer(socket, size), 0);
    total_size += sent_size;
    if (sent_size < size) {
      const int error = errno;
      EAGERPIPE_CHECK(transfer(null_device_, size - sent_size) == size - sent_size);
      sigpipe_blocker.reset();
      errno = error;
      return total_size > 0 ? total_size : -1;
    }
  }
  return total_size;
}

size_t SplicePipe::fill(std::span<iovec>& vectors, size_t min_referenced_bytes) {
  const auto is_referenced = [&](const iovec& vector) { return vector.iov_len >= min_referenced_bytes; };
  size_t total_size = 0;
  while (!vectors.empty()) {
    const bool is_reference_run = is_referenced(vectors.front());
    const auto count = static_cast<int>(std::ranges::find(vectors, !is_reference_run, is_referenced) - vectors.begin());
    const ssize_t result = is_reference_run ? vmsplice(write_end_.get(), vectors.data(), count, SPLICE_F_NONBLOCK)
                                            : writev(write_end_.get(), vectors.data(), count);
    if (result < 0) {
      EAGERPIPE_CHECK(errno == EAGAIN && total_size > 0);
      break;
    }
    size_t size = result;
    total_size += size;
    for (; !vectors.empty() && size >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
      size -= vectors.front().iov_len;
    }
    if (size > 0) {
      vectors.front() = {static_cast<char*>(vectors.front().iov_base) + size, vectors.front().iov_len - size};
      break;
    }
  }
  return total_size;
}

ssize_t SplicePipe::transfer(const FileDescriptor& destination, size_t size) {
  return splice(read_end_.get(), nullptr, destination.get(), nullptr, size, SPLICE_F_NONBLOCK);
}

}  // namespace eagerpipe
