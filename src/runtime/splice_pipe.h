#pragma once

#include <span>

#include <sys/types.h>
#include <sys/uio.h>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// Passes memory to sockets by reference. One thread's sockets share it, since it is empty between calls.
/// See journal/zero-copy-sends.md.
class SplicePipe {
 public:
  SplicePipe();

  /// False if the system refuses a large enough pipe, or vmsplice.
  bool is_usable() const { return is_usable_; }
  /// Like a non-blocking sendmsg with MSG_NOSIGNAL, but refers to each vector of at least `min_referenced_bytes`.
  /// It modifies `vectors`.
  ssize_t send(const FileDescriptor& socket, std::span<iovec> vectors, size_t min_referenced_bytes);

 private:
  /// Moves as many bytes as fit from `vectors` to the pipe, and returns their count.
  size_t fill(std::span<iovec>& vectors, size_t min_referenced_bytes);
  ssize_t transfer(const FileDescriptor& destination, size_t size);

  FileDescriptor read_end_;
  FileDescriptor write_end_;
  FileDescriptor null_device_;
  bool is_usable_ = false;
  bool is_sigpipe_ignored_ = false;
};

}  // namespace eagerpipe
