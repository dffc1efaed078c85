#pragma once

#include <array>
#include <cstdint>

#include "tap/content_reader.h"
#include "tap/fingerprint.h"

namespace eagerpipe {

/// Where the tap has stopped reading an uncompressed capture. A file that still has these bytes after others have
/// changed is being overwritten in place; see check_overwrite. Its layout is stored data.
struct FileTail {
  /// The capture's Fingerprint::get_key, or 0 if there is none.
  uint64_t key = 0;
  /// Those of the first two packets. They identify the capture if it `has_distinct_times`.
  std::array<int64_t, 2> first_times_ns{};
  bool has_distinct_times = false;
  /// The last packet that was read: its record up to the end of its time, and the rest.
  RangeChecksum packet_header;
  RangeChecksum packet_data;
  /// The file's status then.
  uint64_t file_bytes = 0;
  int64_t modification_time_ns = 0;
  /// The file's last byte that is not 0, and the zeros after it. It is empty unless the whole file was read.
  RangeChecksum last_byte;
  /// Fingerprint::checksum before the first packet and after the last record, and CaptureScanner's of the link types.
  uint64_t header_checksum = 0;
  uint64_t checksum = 0;
  uint64_t link_type_checksum = 0;
  /// The offset of the packet after the largest step in time, and whether the tap has skipped damage.
  uint64_t step_offset = 0;
  bool has_damage = false;
  /// The tap has found the file in the middle of an overwrite, and the key of the new capture then; 0 if unknown.
  bool is_being_overwritten = false;
  uint64_t successor_key = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, first_times_ns[0], first_times_ns[1], has_distinct_times, packet_header, packet_data, file_bytes,
            modification_time_ns, last_byte, header_checksum, checksum, link_type_checksum, step_offset, has_damage,
            is_being_overwritten, successor_key);
  }
};

}  // namespace eagerpipe
