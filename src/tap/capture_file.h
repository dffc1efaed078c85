#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "capture/capture_scanner.h"
#include "capture/input_reader.h"
#include "capture/record_filter.h"
#include "tap/content_reader.h"
#include "tap/file_tail.h"
#include "tap/fingerprint.h"

namespace eagerpipe {

/// Reads the records of a capture file, as far as a ContentReader returns them. Reading throws FileReadError.
class CaptureFile {
 public:
  /// Must give `bytes` to `scanner`, and return what that does.
  using Scan = std::function<size_t(CaptureScanner& scanner, ByteView bytes)>;

  /// Reads `descriptor` from its start, `read_bytes` at a time, in blocks of at most `max_block_bytes` or one record.
  CaptureFile(const std::string& name, FileDescriptor descriptor, size_t read_bytes, uint32_t max_block_bytes);
  CaptureFile(const CaptureFile&) = delete;
  CaptureFile& operator=(const CaptureFile&) = delete;

  /// Reads the file from its start, in blocks of one record.
  CaptureFile create_record_reader() const;
  bool has_range(const RangeChecksum& range) const { return content_.has_range(range); }

  /// Returns the next intact records without passing them. Returns none after the file's first `size` bytes, or once it
  /// is overwritten.
  ByteView peek_block(uint64_t size);
  /// Damage was skipped just before that block.
  bool follows_damage() const { return follows_damage_; }
  bool has_skipped_damage() const { return !filter_.get_damage().empty(); }
  /// Passes the first `size` bytes of that block.
  void pass_bytes(size_t size, const Scan& scan = &CaptureScanner::scan);
  /// Passes the blocks of the file's first `size` bytes until `is_done`, which it returns.
  bool pass_blocks_until(uint64_t size, const std::function<bool()>& is_done);
  /// Passes the records of the file's first `size` bytes, until the fingerprint has `end_offset`.
  void skip_records(uint64_t end_offset, uint64_t size);

  /// Of the valid records that were passed.
  const Fingerprint& get_fingerprint() const { return fingerprint_; }
  const CaptureScanner& get_scanner() const { return scanner_; }
  /// Describes the end of those records, or with `is_at_end` that of the file. It is empty for a compressed file.
  /// Returns nothing if the file has no packet, was overwritten or cannot be read.
  std::optional<FileTail> compute_tail(bool is_at_end);
  /// Reads the file to tell whether it no longer has the bytes that were read.
  bool check_overwritten() { return content_.check_overwritten(); }
  bool is_overwritten() const { return content_.is_overwritten(); }
  const FileDescriptor& get_descriptor() const { return descriptor_; }

  /// The reader has reached bytes that a writer may replace, so the file must be read again from its start when it
  /// changes.
  bool is_preallocated() const;
  /// Those bytes are only zeros within the last record, which may instead be its payload.
  bool may_end_in_payload() const;
  /// Reads the file, which now has `size` bytes, to tell whether the reader must be replaced.
  bool check_stale(uint64_t size) const;

  // These apply once peek_block has returned nothing.

  /// Why the file so far is not an intact capture; empty if it is.
  std::string describe_damage() const;
  /// Further bytes could repair the damage.
  bool is_truncated() const;
  /// A packet, or an unknown number of them, follows the valid records and cannot be read.
  bool has_unreadable_packet() const;

 private:
  size_t read_raw(MutableByteView destination);
  /// Returns false if the filter gets no further byte.
  bool read_input();
  /// Any number of zeros can be valid compressed data, so the final ones count only if they end the frame.
  size_t decompress_final_zeros();

  std::string path_;
  std::string name_;
  FileDescriptor descriptor_;
  ContentReader content_;
  size_t read_bytes_;
  InputReader reader_;
  RecordFilter filter_;
  uint32_t max_block_bytes_;
  CaptureScanner scanner_;
  Fingerprint fingerprint_;
  uint64_t header_checksum_ = 0;
  ByteView block_;
  bool follows_damage_ = false;
  uint64_t size_limit_ = 0;
  /// The file's bytes before written_end_ are final. Those from there to zero_end_ were 0, and may be unwritten.
  uint64_t written_end_ = 0;
  uint64_t zero_end_ = 0;
  /// The zeros that read_raw may give to a decompressor.
  size_t permitted_zero_count_ = 0;
  /// The decompressor got zeros that did not end its frame.
  bool has_unwritten_frame_ = false;
  std::string decompression_error_;
};

}  // namespace eagerpipe
