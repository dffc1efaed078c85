#pragma once

#include <cstdint>

#include "tap/capture_scanner.h"
#include "tap/content_reader.h"

namespace eagerpipe {

/// The end of an uncompressed capture. Its layout is stored data.
struct CaptureEnd {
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
  /// 0 if the file ends in preallocated zeros.
  uint64_t file_bytes = 0;
  /// The file's last byte that is not 0.
  RangeChecksum last_byte;
  /// The captures at the file's end and at its start. They are equal unless it has the rest of an older one.
  CaptureEnd last;
  CaptureEnd first;
  /// The reader has excluded packets that may be of `first`, so that one's packet count is only a lower bound.
  bool has_ambiguous_packets = false;

  bool has_two_captures() const { return first.key != last.key; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(file_bytes, last_byte, last, first, has_ambiguous_packets);
  }
};

}  // namespace eagerpipe
