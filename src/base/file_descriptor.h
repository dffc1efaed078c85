#pragma once

#include <utility>

#include <unistd.h>

namespace eagerpipe {

/// Owns a file descriptor, or a negative value.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) {
      ::close(value_);
    }
  }

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

 private:
  int value_;
};

}  // namespace eagerpipe
