#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// A system call could not read a file. That says nothing about the file's content, and may pass.
class FileReadError : public Error {
 public:
  explicit FileReadError(const std::string& message) : Error(ExitCode::kFailure, message) {}
};

/// The CRC-32C of a range of a file.
struct RangeChecksum {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;

  bool operator==(const RangeChecksum&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(offset, size, checksum);
  }
};

/// Reads a regular file that another process may extend, truncate or overwrite at any time. It returns only bytes of
/// the content that it started with. Methods throw FileReadError.
class ContentReader {
 public:
  /// check_overwritten compares so many of the first and of the last bytes that were read.
  static constexpr size_t kWindowBytes = 4096;

  /// Reads `descriptor`, which must outlive it, from its start. Messages call the file `name`.
  ContentReader(std::string name, const FileDescriptor& descriptor) : name_(std::move(name)), descriptor_(descriptor) {}

  /// Fills `destination` unless the file ends first, and returns the number of bytes; 0 once the file is overwritten.
  /// With `is_size_known`, the file had these bytes, so an earlier end is a truncation.
  size_t read_bytes(MutableByteView destination, bool is_size_known);
  /// Takes the next bytes, which the caller has just read by itself. Returns false once the file is overwritten.
  bool accept_bytes(ByteView bytes);
  /// Passes bytes that find_nonzero_end has found to be 0. A writer may have filled them since.
  void skip_zeros(size_t size);
  /// Looks ahead. Returns the offset after some byte that is not 0, preferably near `preferred_offset`, or nothing if
  /// there are only zeros up to `max_offset`. A writer that writes in order has finished all before that byte.
  std::optional<uint64_t> find_nonzero_end(uint64_t preferred_offset, uint64_t max_offset) const;
  bool has_only_zeros(uint64_t offset, uint64_t end_offset) const {
    return read_range(offset, end_offset - offset) == Bytes(end_offset - offset);
  }
  /// Covers at most kWindowBytes from `offset`, which may be anywhere in the file.
  RangeChecksum compute_checksum(uint64_t offset, uint64_t end_offset) const;
  bool has_range(const RangeChecksum& range) const {
    return compute_checksum(range.offset, range.offset + range.size) == range;
  }
  /// Reads the file to tell whether it no longer has the bytes that were read.
  bool check_overwritten();
  bool is_overwritten() const { return is_overwritten_; }
  uint64_t get_offset() const { return offset_; }

 private:
  size_t read_at(uint64_t offset, MutableByteView destination) const;
  void advance(ByteView bytes);
  /// Returns fewer than `size` bytes if the file ends first.
  Bytes read_range(uint64_t offset, size_t size) const;

  std::string name_;
  const FileDescriptor& descriptor_;
  uint64_t offset_ = 0;
  /// The first and the last bytes that were read. A file that was rewritten differs in them.
  Bytes head_;
  Bytes tail_;
  bool is_overwritten_ = false;
};

}  // namespace eagerpipe
