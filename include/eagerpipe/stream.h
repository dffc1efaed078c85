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

  bool operator==(const ChunkInfo&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, offset, byte_count, dropped_packet_count, time_ns, is_last, is_quarantined);
  }
};

}  // namespace eagerpipe
