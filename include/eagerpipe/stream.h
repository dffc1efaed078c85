#pragma once

#include <cstdint>
#include <string>

namespace eagerpipe {

inline constexpr uint32_t kMaxChunkBytes = 64U << 20;
inline constexpr size_t kMaxNameBytes = 255;

/// Identifies a stream. `tenant` and `name` are UTF-8 of at most kMaxNameBytes.
struct StreamInfo {
  std::string tenant;
  std::string name;
  uint32_t generation = 0;
  /// A stream in several lanes has one processor per lane at each stage up to `decode`. These two are set for those
  /// processors only, and are not serialized.
  uint16_t lane_index = 0;
  uint16_t lane_count = 1;

  bool operator==(const StreamInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, name, generation);
  }
};

/// Describes a chunk as the tap sent it. Every stage sees the same values.
struct ChunkInfo {
  uint64_t sequence = 0;
  /// Position of the chunk's first byte in the stream.
  uint64_t offset = 0;
  uint32_t byte_count = 0;
  /// Packets that were lost before the tap read them, since the previous chunk.
  uint32_t dropped_packet_count = 0;
  /// Packet time, in nanoseconds since 1970, that a quiet tap has reached at the end of this chunk; otherwise 0.
  int64_t time_ns = 0;
  /// The stream ends with this chunk.
  bool is_last = false;
  /// The chunk made a stage fail. The first stage gets none of its bytes and reports an `error` event.
  bool is_quarantined = false;
  /// With `is_last`: the input was empty, or the rest of it could not be read. The result has an `error` event.
  bool is_input_damaged = false;

  bool operator==(const ChunkInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    // Earlier releases read this byte as is_last.
    uint8_t end_kind = !is_last ? 0 : is_input_damaged ? 2 : 1;
    archive(sequence, offset, byte_count, dropped_packet_count, time_ns, end_kind, is_quarantined);
    if constexpr (Archive::is_loading::value) {
      is_last = end_kind != 0;
      is_input_damaged = end_kind == 2;
    }
  }
};

}  // namespace eagerpipe
