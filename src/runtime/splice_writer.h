#pragma once

#include <cstdint>
#include <span>

#include <sys/types.h>
#include <sys/uio.h>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// Passes memory to sockets by reference, through a pipe that is empty between calls, so one thread's sockets share it.
/// See journal/zero-copy-sends.md.
class SpliceWriter {
 public:
  /// Makes the process ignore SIGPIPE, because splice has no MSG_NOSIGNAL.
  SpliceWriter();
  SpliceWriter(const SpliceWriter&) = delete;
  SpliceWriter& operator=(const SpliceWriter&) = delete;
  ~SpliceWriter();

  /// Creates the pipe at the first call, because a user may have only about 128 of this size. False if the system has
  /// refused that, or vmsplice.
  bool open_pipe();
  /// Like a non-blocking sendmsg, but refers to each vector of at least Socket::kMinReferencedBytes. It modifies
  /// `vectors`. Precondition: open_pipe has returned true.
  ssize_t send_vectors(const FileDescriptor& socket, std::span<iovec> vectors);

 private:
  /// Replaces the small vectors by copies, until the copy area is full. Returns the vectors that may now be referenced.
  std::span<iovec> copy_small_vectors(std::span<iovec> vectors);
  /// Returns the bytes that `destination` has taken. If they are fewer than `size`, errno says why.
  size_t drain_pipe(const FileDescriptor& destination, size_t size);

  FileDescriptor read_end_;
  FileDescriptor write_end_;
  FileDescriptor null_device_;
  bool has_tried_pipe_ = false;
  void* mapping_ = nullptr;
  /// Null unless the pipe is usable. Each byte is written once; then the area gets new pages, and sockets keep the old.
  uint8_t* copy_area_ = nullptr;
  size_t copied_bytes_ = 0;
};

}  // namespace eagerpipe
