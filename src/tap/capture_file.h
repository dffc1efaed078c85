#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "capture/input_reader.h"
#include "capture/record_filter.h"
#include "tap/capture_scanner.h"
#include "tap/content_reader.h"
#include "tap/file_tail.h"
#include "tap/fingerprint.h"

namespace eagerpipe {

/// Reads the records of a capture file, as far as a ContentReader returns them. Reading throws FileReadError.
/// capture_file_overwrite.cpp has the methods that compare the file with the FileTail of an earlier content.
class CaptureFile {
 public:
  /// Must give `bytes` to `scanner`, and return what that does.
  using Scan = std::function<size_t(CaptureScanner& scanner, ByteView bytes)>;

  enum class UnreadPackets : uint8_t {
    kNone,
    /// From the first packet that an earlier reader has withheld.
    kComplete,
    /// An unknown number is lost.
    kIncomplete,
  };

  /// Reads `descriptor` from its start, `read_bytes` at a time, in blocks of at most `max_block_bytes` or one record.
  CaptureFile(const std::string& name, FileDescriptor descriptor, size_t read_bytes, uint32_t max_block_bytes);
  CaptureFile(const CaptureFile&) = delete;
  CaptureFile& operator=(const CaptureFile&) = delete;

  /// Before the first read. A writer writes in order, so only a change proves that the bytes before it are written. If
  /// the file's first `size` bytes start with another capture and still have `tail`, the reader therefore ends before
  /// the last packet that the old captures cannot have. That packet's own end may be old bytes.
  void exclude_old_capture(const FileTail& tail, uint64_t size);
  /// `sent` is the single capture of `tail`, and ends in earlier packets. Returns whether the file has changed as by a
  /// writer that continues before those: from the last ordered packet on, and without adding to them or to the file.
  bool is_continued_in_place(const FileTail& tail, const Fingerprint& sent, uint64_t size) const;
  /// The prefix of the file that has exactly the packets of the single capture of `tail`, with their link types.
  std::optional<Fingerprint> find_equal_packets(const FileTail& tail, uint64_t size) const;

  /// Returns the next intact records without passing them. Returns none after the file's first `size` bytes, or once it
  /// is overwritten.
  ByteView peek_block(uint64_t size);
  /// Damage was skipped just before that block.
  bool follows_damage() const { return follows_damage_; }
  /// That block is the last packet, or follows it, and the file ends like the old capture. No content tells whether the
  /// block is written.
  bool may_have_old_bytes() const { return std::ranges::binary_search(ambiguous_offsets_, fingerprint_.offset); }
  /// Passes the first `size` bytes of that block.
  void pass_bytes(size_t size, const Scan& scan);
  void pass_bytes(size_t size);

  /// Of the valid records that were passed.
  const Fingerprint& get_fingerprint() const { return fingerprint_; }
  const TimeRange& get_time_range() const { return scanner_.get_time_range(); }
  /// Whether the file no longer starts with the capture of `tail`, whose packets were all excluded.
  bool contradicts_excluded_capture(const FileTail& tail) const;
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
  /// The capture at the start of `tail` may have grown before the reader's began to overwrite it. This gives the
  /// excluded packets of that growth to `scan`, as a capture of their own. Between two blocks, `save_progress` gets the
  /// FileTail::first with which a later call continues.
  UnreadPackets pass_unread_packets(FileTail tail, const Scan& scan,
                                    const std::function<void(const CaptureEnd&)>& save_progress);
  /// That of the old capture, if the file ends in one. Otherwise nothing if the file is compressed, has no packet or
  /// was overwritten.
  std::optional<FileTail> compute_tail();

 private:
  struct PacketPosition {
    /// Valid until the next read.
    ByteView record;
    /// In the fingerprint, which has no damage.
    uint64_t offset = 0;
    uint64_t file_offset = 0;
    uint64_t file_end_offset = 0;
    /// Where new bytes meet old ones, they can form a valid record of any time, but hardly a plausible one.
    bool is_plausible = false;
  };

  /// Reads the file from its start, in blocks of one record.
  CaptureFile create_record_reader() const;
  /// Needs blocks of one record.
  std::optional<PacketPosition> pass_packet(uint64_t size);
  /// Needs blocks of one record. Returns whether the file has the records of the single capture of `tail`, from its
  /// first packet on, and then stops after them.
  bool pass_equal_records(const FileTail& tail, uint64_t size);
  bool has_last_packet(const CaptureEnd& end) const;
  bool has_file_end(const FileTail& tail, uint64_t size) const;
  /// For a last packet at these offsets of the file.
  CaptureEnd compute_end(uint64_t offset, uint64_t end_offset, const TimeRange& times) const;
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
  /// The fingerprint's offset at which exclude_old_capture ends the reader.
  std::optional<uint64_t> new_capture_end_;
  /// That of the new capture's first packet, if it has one.
  std::optional<int64_t> new_capture_time_ns_;
  /// Packets that are earlier than that one, and of no capture in the old tail, follow new_capture_end_.
  bool has_unknown_packets_ = false;
  /// Those at which may_have_old_bytes is true.
  std::vector<uint64_t> ambiguous_offsets_;
  /// Valid with new_capture_end_.
  FileTail old_tail_;
  std::string decompression_error_;
};

}  // namespace eagerpipe
