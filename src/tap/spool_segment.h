// A segment is a file INDEX-MAGIC.spool of fragments, from the one with INDEX on: a FragmentHeader, the preamble, and
// the bytes.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "tap/chunk_source.h"

namespace eagerpipe {

/// Its layout is stored data.
struct FragmentHeader {
  /// See ChunkInfo::is_input_damaged.
  static constexpr uint8_t kDamagedInputFlag = 2;
  /// The preamble starts with an encoded CaptureRange.
  static constexpr uint8_t kCaptureFlag = 4;

  /// That of the segment. It is random, so that a search after damage cannot take captured bytes for a header.
  uint64_t magic = 0;
  InputPosition start;
  InputPosition end;
  uint64_t dropped_packet_count = 0;
  int64_t time_ns = 0;
  uint32_t preamble_bytes = 0;
  uint32_t data_bytes = 0;
  uint8_t is_last = 0;
  /// One of the flags, or 0. Version 0.2.0 stored 0 or 1.
  uint8_t flags = 0;
  uint16_t format_version = 2;
  /// CRC-32C of the preamble and the bytes.
  uint32_t data_crc = 0;
  uint32_t reserved = 0;
  /// CRC-32C of the fields above.
  uint32_t crc = 0;

  uint64_t get_fragment_bytes() const { return sizeof *this + uint64_t{preamble_bytes} + data_bytes; }
};

struct SpoolSegment {
  /// It holds the fragments of these indexes, unless it is damaged.
  uint64_t first_index = 0;
  uint64_t end_index = 0;
  uint64_t magic = 0;
  uint64_t size = 0;

  std::string get_file_name() const;
  static std::optional<SpoolSegment> parse_file_name(const std::string& name);
};

/// Writes a fragment at `offset`, with the checksums that `header` lacks. Returns false, with the cause in
/// errno, if it is not written whole.
bool write_fragment(const FileDescriptor& file, uint64_t offset, FragmentHeader& header, ByteView preamble,
                    ByteView bytes);

/// Reads a segment's intact fragments in order. A missing file counts as damaged. Methods throw Error if a read
/// fails, because the fragments may be intact.
class SegmentReader {
 public:
  /// Throws Error if the file exists and cannot be opened.
  SegmentReader(const std::filesystem::path& directory, const SpoolSegment& segment);

  uint64_t get_first_index() const { return segment_.first_index; }
  /// Moves to the next intact header with an index of `min_index` or more, in the first `size` bytes.
  std::optional<FragmentHeader> find_header(uint64_t min_index, uint64_t size);
  /// Appends the bytes of the fragment that find_header returned. If they are damaged it skips the fragment instead,
  /// and returns false.
  bool read_data(const FragmentHeader& header, Bytes& preamble, Bytes& bytes);
  /// Moves past the fragment that find_header returned.
  void skip_fragment(const FragmentHeader& header) { offset_ += header.get_fragment_bytes(); }

 private:
  void find_magic(uint64_t size);
  /// Returns the byte count in a read's `result`.
  size_t check_read(ssize_t result) const;

  std::filesystem::path path_;
  FileDescriptor file_;
  SpoolSegment segment_;
  uint64_t offset_ = 0;
};

}  // namespace eagerpipe
