#pragma once

#include <cstdint>

#include "tap/capture_scanner.h"
#include "tap/content_reader.h"

namespace eagerpipe {

/// The end of an uncompressed capture. Its layout is stored data.
struct CaptureEnd {
  /// As `key`: the capture's start was overwritten before any tap read it.
  static constexpr uint64_t kUnknownKey = UINT64_MAX;

  /// The capture's Fingerprint::get_key, or 0 if there is none.
  uint64_t key = 0;
  int64_t first_time_ns = 0;
  /// The last packet's record up to the end of its time, the rest of that record, and the bytes before it.
  RangeChecksum packet_header;
  RangeChecksum packet_data;
  RangeChecksum preceding_data;
  /// Covers each of its packets, and those of shorter captures that have overwritten its start.
  TimeRange times;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, first_time_ns, packet_header, packet_data, preceding_data, times);
  }
};

/// A file that still has this end after another first packet is being overwritten in place. Its layout is stored data.
struct FileTail {
  uint64_t file_bytes = 0;
  /// The file's last byte that is not 0, and the zeros after it, which a writer that has passed that byte has filled.
  RangeChecksum last_byte;
  /// The captures at the file's end and at its start. They are equal unless it has the rest of an older one.
  CaptureEnd last;
  CaptureEnd first;
  /// The reader has excluded packets that may be of `first`, so that one's packet count is only a lower bound.
  bool has_ambiguous_packets = false;
  /// Fingerprint::checksum before the first packet and at the end; 0 if unknown, or with two captures. The ledger
  /// stores them apart from the other fields.
  uint64_t header_checksum = 0;
  uint64_t checksum = 0;
  /// As in CaptureScanner. It is known and stored together with `checksum`.
  uint64_t link_type_checksum = 0;

  bool has_two_captures() const { return first.key != last.key; }
  /// The packets that are earlier than the first have proved to be the rest of an older capture.
  void split_capture() {
    last.key = CaptureEnd::kUnknownKey;
    last.times.max_ns = first.first_time_ns - 1;
    header_checksum = checksum = link_type_checksum = 0;
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(file_bytes, last_byte, last, first, has_ambiguous_packets);
  }
};

}  // namespace eagerpipe
