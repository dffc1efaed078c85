#pragma once

#include <memory>
#include <string>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// Reads a file or a pipe, and decompresses it if its content starts as gzip or zstd.
class InputReader {
 public:
  /// `path` "-" is stdin. Throws Error (kBadInput) if it cannot be opened. Reads nothing yet.
  explicit InputReader(const std::string& path);
  /// Reads a duplicate of `descriptor`. Messages call it `name`.
  InputReader(std::string name, int descriptor);
  ~InputReader();

  /// Waits for at least one byte, and returns the number stored; 0 at the end of the input. Throws Error (kBadInput) if
  /// reading fails or compressed data is corrupt or truncated; every byte before the damage was returned by then.
  size_t read(MutableByteView destination);

  /// Waits at most `timeout_ms` (-1: without limit), and returns whether there is input for read().
  bool wait_until_readable(int timeout_ms) const;

  bool is_regular_file() const;

  class Decompressor;

 private:
  size_t read_raw(MutableByteView destination);
  bool refill();
  void detect_format();
  size_t read_compressed(MutableByteView destination);

  std::string path_;
  int descriptor_;
  bool is_format_known_ = false;
  std::unique_ptr<Decompressor> decompressor_;
  Bytes buffer_;
  /// The part of buffer_ that is not yet consumed.
  ByteView unread_;
  /// The decompressor filled its last destination, so it may have more output without more input.
  bool may_have_output_ = false;
};

}  // namespace eagerpipe
