#include "runtime/splice_writer.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "runtime/network.h"

namespace eagerpipe {
namespace {

/// Each page or part of a page takes 4 KiB of this, so it holds a full frame.
constexpr int kPipeBytes = 512 << 10;
/// One huge page, whose single fault costs a tenth of those of its small pages.
constexpr size_t kCopyAreaBytes = 2U << 20;
/// Any mapping of this size contains an aligned area.
constexpr size_t kMappingBytes = 2 * kCopyAreaBytes;

std::span<iovec> remove_prefix(std::span<iovec> vectors, size_t size) {
  for (; !vectors.empty() && size >= vectors.front().iov_len; vectors = vectors.subspan(1)) {
    size -= vectors.front().iov_len;
  }
  if (size > 0) {
    vectors.front() = {static_cast<uint8_t*>(vectors.front().iov_base) + size, vectors.front().iov_len - size};
  }
  return vectors;
}

}  // namespace

SpliceWriter::SpliceWriter() {
  std::signal(SIGPIPE, SIG_IGN);
}

SpliceWriter::~SpliceWriter() {
  if (copy_area_ != nullptr) {
    munmap(mapping_, kMappingBytes);
  }
}

bool SpliceWriter::open_pipe() {
  std::array<int, 2> ends{};
  // The pool could not replace the pages of one buffer if they were larger.
  if (std::exchange(has_tried_pipe_, true) || static_cast<size_t>(getpagesize()) != BufferPool::kPageBytes ||
      pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) {
    return copy_area_ != nullptr;
  }
  read_end_ = FileDescriptor(ends[0]);
  write_end_ = FileDescriptor(ends[1]);
  null_device_ = FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC));
  // Some container runtimes filter vmsplice.
  const iovec probe{ends.data(), 1};
  if (fcntl(write_end_.get(), F_SETPIPE_SZ, kPipeBytes) >= 0 &&
      vmsplice(write_end_.get(), &probe, 1, SPLICE_F_NONBLOCK) == 1 && drain_pipe(null_device_, 1) == 1) {
    mapping_ = mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping_ != MAP_FAILED) {
      copy_area_ = static_cast<uint8_t*>(mapping_) + -reinterpret_cast<uintptr_t>(mapping_) % kCopyAreaBytes;
      madvise(copy_area_, kCopyAreaBytes, MADV_HUGEPAGE);
    }
  }
  return copy_area_ != nullptr;
}

ssize_t SpliceWriter::send_vectors(const FileDescriptor& socket, std::span<iovec> vectors) {
  ssize_t total_size = 0;
  std::span<iovec> stable_vectors;
  while (!stable_vectors.empty() || !vectors.empty()) {
    if (stable_vectors.empty()) {
      stable_vectors = copy_small_vectors(vectors);
      vectors = vectors.subspan(stable_vectors.size());
    }
    const ssize_t size = vmsplice(write_end_.get(), stable_vectors.data(), stable_vectors.size(), SPLICE_F_NONBLOCK);
    const size_t piped_size = std::max<ssize_t>(size, 0);
    const size_t sent_size = drain_pipe(socket, piped_size);
    total_size += static_cast<ssize_t>(sent_size);
    if (size <= 0 || sent_size < piped_size) {
      const int error = errno;
      EAGERPIPE_CHECK(drain_pipe(null_device_, piped_size - sent_size) == piped_size - sent_size);
      errno = error;
      return total_size > 0 ? total_size : -1;
    }
    stable_vectors = remove_prefix(stable_vectors, size);
  }
  return total_size;
}

std::span<iovec> SpliceWriter::copy_small_vectors(std::span<iovec> vectors) {
  if (copied_bytes_ + Socket::kMinReferencedBytes > kCopyAreaBytes) {
    EAGERPIPE_CHECK(madvise(copy_area_, kCopyAreaBytes, MADV_DONTNEED) == 0);
    copied_bytes_ = 0;
  }
  size_t count = 0;
  for (; count < vectors.size() && copied_bytes_ + Socket::kMinReferencedBytes <= kCopyAreaBytes; ++count) {
    if (iovec& vector = vectors[count]; vector.iov_len > 0 && vector.iov_len < Socket::kMinReferencedBytes) {
      vector.iov_base = std::memcpy(copy_area_ + copied_bytes_, vector.iov_base, vector.iov_len);
      copied_bytes_ += vector.iov_len;
    }
  }
  return vectors.first(count);
}

size_t SpliceWriter::drain_pipe(const FileDescriptor& destination, size_t size) {
  // A signal also shortens a splice, so only an error shows that a socket is full.
  size_t drained_size = 0;
  while (drained_size < size) {
    const ssize_t result =
        splice(read_end_.get(), nullptr, destination.get(), nullptr, size - drained_size, SPLICE_F_NONBLOCK);
    if (result <= 0 && (result == 0 || errno != EINTR)) {
      break;
    }
    drained_size += std::max<ssize_t>(result, 0);
  }
  return drained_size;
}

}  // namespace eagerpipe
