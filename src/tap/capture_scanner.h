#pragma once

#include <string>

#include "stages/reassembly/capture_reader.h"

namespace eagerpipe {

/// Follows the chunks of one capture file, as a ChunkCutter cuts them, to learn what the tap must know about it.
class CaptureScanner {
 public:
  /// Returns the index in `chunk` at which its last whole record ends, or 0.
  size_t scan(ByteView chunk);

  /// After the last chunk: why the input is not an intact capture; empty if it is.
  std::string describe_damage() const;
  /// After the last chunk: the only damage is that the input ends inside a record.
  bool is_truncated() const;

  /// The current file header or section header, and its interface descriptions.
  const Bytes& get_headers() const { return headers_; }
  /// What a stream needs to continue the capture here: the headers, and then its cumulative drop counters.
  Bytes encode_preamble() const;
  /// Of the latest and of the first packet; 0 before the first.
  int64_t get_time_ns() const { return time_ns_; }
  int64_t get_first_time_ns() const { return first_time_ns_; }
  uint64_t get_packet_count() const { return packet_count_; }
  /// The offset after the first packet; 0 before it.
  uint64_t get_first_packet_end() const { return first_packet_end_; }
  /// Some bytes were not whole, valid records.
  bool has_damage() const { return !damage_.empty() || reader_.get_offset() < reader_.get_input_bytes(); }

 private:
  void scan_record(const CaptureReader::Item& item);

  CaptureReader reader_;
  Bytes headers_;
  int64_t time_ns_ = 0;
  int64_t first_time_ns_ = 0;
  uint64_t packet_count_ = 0;
  uint64_t first_packet_end_ = 0;
  /// The first one.
  std::string damage_;
};

}  // namespace eagerpipe
