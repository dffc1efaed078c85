#include "capture/input_reader.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kBufferBytes = 128U << 10;
constexpr int kPipeBytes = 512 << 10;

[[noreturn]] void throw_input_error(const std::string& name, const std::string& cause) {
  throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", name == "-" ? "stdin" : name, cause));
}

}  // namespace

InputReader::InputReader(const std::string& path, bool waits_for_writer)
    : name_(path),
      descriptor_(path == "-" ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                              : ::open(path.c_str(), O_RDONLY | O_CLOEXEC | (waits_for_writer ? 0 : O_NONBLOCK))) {
  if (!descriptor_.is_valid()) {
    throw_input_error(name_, std::generic_category().message(errno));
  }
  if (struct stat status{}; ::fstat(descriptor_.get(), &status) == 0 && S_ISDIR(status.st_mode)) {
    throw_input_error(name_, std::generic_category().message(EISDIR));
  }
  if (path != "-") {
    ::fcntl(descriptor_.get(), F_SETFL, 0);
  }
  // A larger pipe needs fewer context switches. The call fails, harmlessly, for any other file.
  ::fcntl(descriptor_.get(), F_SETPIPE_SZ, kPipeBytes);
}

InputReader::InputReader(std::string name, FileDescriptor descriptor)
    : name_(std::move(name)), descriptor_(std::move(descriptor)) {}

InputReader::InputReader(std::string name, RawReader read_file, bool may_grow)
    : name_(std::move(name)), read_file_(std::move(read_file)), may_grow_(may_grow) {}

size_t InputReader::read(MutableByteView destination) {
  while (true) {
    if (const std::optional<size_t> size = read_once(destination)) {
      return *size;
    }
  }
}

std::optional<size_t> InputReader::read_once(MutableByteView destination) {
  if (!is_format_known_) {
    return detect_format() ? std::nullopt : std::optional<size_t>(0);
  }
  if (decompressor_) {
    return read_compressed(destination);
  }
  if (unread_.empty()) {
    return read_raw(destination);
  }
  const size_t size = std::min(unread_.size(), destination.size());
  std::copy_n(unread_.data(), size, destination.data());
  unread_ = unread_.subspan(size);
  return size;
}

size_t InputReader::read_raw(MutableByteView destination) {
  while (true) {
    const ssize_t size = read_file_ ? static_cast<ssize_t>(read_file_(destination))
                                    : ::read(descriptor_.get(), destination.data(), destination.size());
    if (size >= 0) {
      raw_bytes_ += size;
      return size;
    }
    if (errno != EINTR) {
      throw_input_error(name_, std::generic_category().message(errno));
    }
  }
}

bool InputReader::detect_format() {
  buffer_.resize(Decompressor::kMagicBytes);
  const size_t size = read_raw(MutableByteView(buffer_).subspan(raw_bytes_));
  if (size == 0 && may_grow_) {
    return false;
  }
  unread_ = ByteView(buffer_).first(raw_bytes_);
  is_format_known_ = size == 0 || raw_bytes_ == Decompressor::kMagicBytes;
  if (raw_bytes_ == Decompressor::kMagicBytes) {
    decompressor_ = Decompressor::create(unread_);
  }
  return true;
}

std::optional<size_t> InputReader::read_compressed(MutableByteView destination) {
  if (!decompressor_->error.empty()) {
    throw_input_error(name_, decompressor_->error);
  }
  if (!has_buffered_input()) {
    buffer_.resize(kBufferBytes);
    unread_ = ByteView(buffer_).first(read_raw(buffer_));
    if (unread_.empty()) {
      if (is_inside_frame() && !may_grow_) {
        throw_input_error(name_, "the compressed data is truncated");
      }
      return 0;
    }
  }
  const size_t size = decompressor_->decompress(unread_, destination);
  may_have_output_ = size == destination.size() || !decompressor_->error.empty();
  return size > 0 ? std::optional(size) : std::nullopt;
}

}  // namespace eagerpipe
