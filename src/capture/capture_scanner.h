#pragma once

#include <algorithm>
#include <array>
#include <string>

#include "base/time_range.h"
#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {

/// Follows the chunks of one capture file, as a ChunkCutter cuts them, to learn what the tap must know about it.
class CaptureScanner {
 public:
  /// A packet's time ends within this many bytes of its record.
  static constexpr size_t kPacketTimeEnd = 20;

  struct PacketRange {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    /// With this packet.
    uint64_t packet_count = 0;
  };

  struct TimeSplit {
    size_t byte_count = 0;
    /// That of the packet after those bytes; if there is none, the highest within them.
    int64_t time_ns = INT64_MIN;
  };

  /// Returns the index in `chunk` at which its last whole record ends, or 0.
  size_t scan(ByteView chunk);
  /// Replaces `scan` of intact pcap packets, for a caller that needs only the headers, the count and the damage.
  void skip_packets(ByteView chunk, uint64_t packet_count, size_t last_record_bytes) {
    reader_.skip_packets(chunk, last_record_bytes);
    packet_count_ += packet_count;
  }
  /// Looks ahead in the next chunk, which has whole records, for the first packet that is later than `max_time_ns`.
  TimeSplit split_after_time(ByteView chunk, int64_t max_time_ns) const;

  /// After the last chunk: why the input is not an intact capture; empty if it is.
  std::string describe_damage() const;
  /// After the last chunk: the only damage is that the input ends inside a record.
  bool is_truncated() const;

  const CaptureFramer& get_framer() const { return reader_.get_framer(); }
  /// The current file header or section header, and its interface descriptions.
  const Bytes& get_headers() const { return headers_; }
  /// What a stream needs to continue the capture here: the headers, and then its cumulative drop counters.
  Bytes encode_preamble() const;
  /// Of the latest, the first and the second packet; 0 before each.
  int64_t get_time_ns() const { return time_ns_; }
  int64_t get_first_time_ns() const { return first_time_ns_; }
  int64_t get_second_time_ns() const { return second_time_ns_; }
  const TimeRange& get_time_range() const { return time_range_; }
  uint64_t get_packet_count() const { return packet_count_; }
  /// Of the sequence of the packets' link types. A ledger stores it.
  uint64_t get_link_type_checksum() const { return link_type_checksum_; }
  /// The offsets at and after the first packet; 0 before it.
  uint64_t get_first_packet_offset() const { return first_packet_offset_; }
  uint64_t get_first_packet_end() const { return first_packet_end_; }
  const PacketRange& get_last_packet() const { return last_packet_; }
  /// The two packets with the largest step in time between them, forward or back; empty if all have one time.
  const std::array<PacketRange, 2>& get_largest_step() const { return largest_step_; }
  /// Some bytes were not whole, valid records.
  bool has_damage() const { return !damage_.empty() || reader_.get_offset() < reader_.get_input_bytes(); }

 private:
  void scan_record(const CaptureReader::Item& item);

  CaptureReader reader_;
  Bytes headers_;
  int64_t time_ns_ = 0;
  int64_t first_time_ns_ = 0;
  int64_t second_time_ns_ = 0;
  TimeRange time_range_;
  uint64_t packet_count_ = 0;
  uint64_t link_type_checksum_ = 0;
  uint64_t first_packet_offset_ = 0;
  uint64_t first_packet_end_ = 0;
  PacketRange last_packet_;
  std::array<PacketRange, 2> largest_step_;
  uint64_t largest_step_ns_ = 0;
  /// The first one.
  std::string damage_;
};

/// The whole records at the start of a part of a capture.
struct CaptureRecordPrefix {
  size_t size = 0;
  /// What a stream needs if it starts after them.
  Bytes preamble;
  /// The size of the preamble without its drop counters.
  size_t header_bytes = 0;
};

/// `preamble` is that of `bytes`.
CaptureRecordPrefix scan_record_prefix(ByteView preamble, ByteView bytes);

}  // namespace eagerpipe
