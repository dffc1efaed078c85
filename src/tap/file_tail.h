#pragma once

#include <cstdint>

#include "tap/capture_scanner.h"
#include "tap/content_reader.h"

namespace eagerpipe {

/// The end of an uncompressed capture. A file that still has it after another first packet is being overwritten in
/// place. Its layout is stored data.
struct FileTail {
  /// The capture's Fingerprint::get_key, or 0 if there is no tail.
  uint64_t key = 0;
  uint64_t file_bytes = 0;
  /// The last packet's record up to the end of its time, the rest of that record, and the bytes before it.
  RangeChecksum packet_header;
  RangeChecksum packet_data;
  RangeChecksum preceding_data;
  /// The file's last byte that is not 0.
  RangeChecksum last_byte;
  /// Covers each packet that may be left of this capture, and of those that have overwritten a part of it.
  TimeRange times;

  /// The capture at the file's start. Its times join `times` when another one overwrites it.
  uint64_t later_key = 0;
  TimeRange later_times;
  /// The reader has excluded packets that may be of that capture, so its packet count is only a lower bound.
  bool has_ambiguous_packets = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, file_bytes, packet_header, packet_data, preceding_data, last_byte, times, later_key, later_times,
            has_ambiguous_packets);
  }
};

}  // namespace eagerpipe
