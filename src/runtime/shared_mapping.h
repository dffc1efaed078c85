#pragma once

#include <cerrno>
#include <system_error>

#include <sys/mman.h>

#include "base/file_descriptor.h"

namespace eagerpipe {

/// A T at the start of a file that other processes map too. Zero bytes must be a valid T.
template <class T>
class SharedMapping {
 public:
  /// `file` has at least sizeof(T) bytes, and may be closed afterwards. Throws std::system_error.
  explicit SharedMapping(const FileDescriptor& file)
      : address_(mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)) {
    if (address_ == MAP_FAILED) {
      throw std::system_error(errno, std::generic_category(), "cannot map shared memory");
    }
  }
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping() { munmap(address_, sizeof(T)); }

  T& get() const { return *static_cast<T*>(address_); }

 private:
  void* address_;
};

}  // namespace eagerpipe
