#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "capture/decompressor.h"

namespace eagerpipe {

/// Reads a file or a pipe, and decompresses it if its content starts as gzip or zstd.
///
/// Reading throws Error (kBadInput) if it fails or compressed data is corrupt or truncated; every byte before the
/// damage was returned by then.
class InputReader {
 public:
  /// Stores the next bytes of a file and returns their number; 0 at its present end.
  using RawReader = std::function<size_t(MutableByteView destination)>;

  /// `path` "-" is stdin. Throws Error (kBadInput) if it cannot be opened. Reads nothing yet. Unless it
  /// `waits_for_writer`, the caller must poll a FIFO before it reads.
  explicit InputReader(const std::string& path, bool waits_for_writer = true);
  /// Messages call the input `name`.
  InputReader(std::string name, FileDescriptor descriptor);
  /// With `may_grow`, reading may continue after the file's end, and truncation is no error.
  InputReader(std::string name, RawReader read_file, bool may_grow = true);

  /// Waits for at least one byte, and returns the number stored; 0 at the end of the input.
  size_t read(MutableByteView destination);
  /// Like read, but it reads the descriptor at most once, and returns nothing if that gives no output yet.
  std::optional<size_t> read_once(MutableByteView destination);

  /// read_once would not read the descriptor.
  bool has_buffered_input() const { return is_format_known_ && (!unread_.empty() || may_have_output_); }
  /// The next read would return the descriptor's next bytes.
  bool is_plain() const { return is_format_known_ && !is_compressed() && unread_.empty(); }
  bool is_compressed() const { return decompressor_ != nullptr; }
  /// The input so far ends inside compressed data.
  bool is_inside_frame() const { return decompressor_ != nullptr && !decompressor_->is_between_frames; }
  int get_descriptor() const { return descriptor_.get(); }
  /// The bytes that were read, before decompression.
  uint64_t get_raw_bytes() const { return raw_bytes_; }

 private:
  size_t read_raw(MutableByteView destination);
  /// Returns false at the end of a growing file that is too short to tell.
  bool detect_format();
  std::optional<size_t> read_compressed(MutableByteView destination);

  std::string name_;
  FileDescriptor descriptor_;
  RawReader read_file_;
  bool may_grow_ = false;
  uint64_t raw_bytes_ = 0;
  bool is_format_known_ = false;
  std::unique_ptr<Decompressor> decompressor_;
  Bytes buffer_;
  /// The part of buffer_ that is not yet consumed.
  ByteView unread_;
  /// The decompressor filled its last destination or failed, so it has more to tell without more input.
  bool may_have_output_ = false;
};

}  // namespace eagerpipe
