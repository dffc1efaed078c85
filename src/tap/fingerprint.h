#pragma once

#include <cstdint>
#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// `checksum` is the CRC-64 of what precedes `bytes`.
uint64_t extend_capture_checksum(uint64_t checksum, ByteView bytes);

/// Identifies the start of a capture by its content, so that it is recognized after a rename, a copy or compression.
struct Fingerprint {
  struct Prefix {
    uint64_t offset = 0;
    uint64_t packet_count = 0;
    uint64_t checksum = 0;

    bool operator==(const Prefix&) const = default;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(offset, packet_count, checksum);
    }
  };

  /// In the decompressed content; the end of a record.
  uint64_t offset = 0;
  uint64_t packet_count = 0;
  /// CRC-64 of all before `offset`.
  uint64_t checksum = 0;
  uint64_t first_packet_end = 0;
  /// The checksum's low half at first_packet_end, and then whenever the offset has grown by a quarter. They compare
  /// fingerprints of different lengths.
  std::vector<uint32_t> checkpoints;
  /// Where a file can continue whose later bytes prove to have been an older capture's: around the last packet, and
  /// around the packet that precedes the largest step in time. Each is empty if it is unknown.
  Prefix before_last_packet;
  Prefix after_last_packet;
  Prefix before_step_packet;
  Prefix after_step_packet;

  /// `bytes` follow `offset`. The other arguments describe the capture up to their end.
  void extend(ByteView bytes, uint64_t total_packet_count, uint64_t first_packet_end_offset);
  /// The checksum that extend would give.
  uint64_t compute_checksum(ByteView bytes) const { return extend_capture_checksum(checksum, bytes); }
  Prefix get_end() const { return {offset, packet_count, checksum}; }
  /// `prefix` must be one of this, with a packet.
  Fingerprint get_prefix(const Prefix& prefix) const;
  uint64_t get_step_offset() const { return after_step_packet.offset; }

  /// Equal for captures with the same header and first packet; 0 without a packet.
  uint64_t get_key() const { return checkpoints.empty() ? 0 : first_packet_end << 32 | checkpoints.front(); }
  /// Has no packet, and is compatible with every fingerprint of that key.
  static Fingerprint from_key(uint64_t key) {
    return {.first_packet_end = key >> 32, .checkpoints = {static_cast<uint32_t>(key)}};
  }
  /// Both have a packet, and as far as they can be compared, one is a prefix of the other.
  bool is_compatible(const Fingerprint& other) const;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(offset, packet_count, checksum, first_packet_end, checkpoints, before_last_packet, after_last_packet,
            before_step_packet, after_step_packet);
  }
};

}  // namespace eagerpipe
