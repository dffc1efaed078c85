#pragma once

#include <cstdint>
#include <type_traits>

#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// What ingress remembers of a generation's taps across changes of the primary. This is stored data: a length, a
/// version and the fields. A later version appends fields.
struct TapRecord {
  static constexpr uint8_t kVersion = 1;

  /// The sum of ChunkInfo::dropped_packet_count over the accepted chunks below `drop_end_sequence`.
  uint64_t dropped_packet_count = 0;
  uint64_t drop_end_sequence = 0;
  /// For how long primaries have kept another tap waiting since the stream's own tap was last connected.
  uint32_t reserved_ms = 0;
  /// The wall time of the last packet while the stream is silent (TapHealth::kSilenceTimeS); otherwise 0.
  int64_t silence_start_time_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    uint8_t version = kVersion;
    if constexpr (std::is_same_v<Archive, ByteReader>) {
      Bytes body;
      archive(body);
      ByteReader reader(body);
      reader(version, dropped_packet_count, drop_end_sequence, reserved_ms);
      serialize_appended(reader, silence_start_time_s);
    } else if (silence_start_time_s == 0) {
      archive(encode(version, dropped_packet_count, drop_end_sequence, reserved_ms));
    } else {
      archive(encode(version, dropped_packet_count, drop_end_sequence, reserved_ms, silence_start_time_s));
    }
  }
};

}  // namespace eagerpipe
