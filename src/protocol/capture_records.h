// How far each capture file of a directory's stream is accepted. Ingress stores this beside the chunks, so that a tap
// without its ledger, or with an old one, sends no file twice.
#pragma once

#include <cstdint>
#include <vector>

namespace eagerpipe {

/// A prefix of one capture, in its decompressed bytes. This is stored data.
struct CapturePrefix {
  /// Equal for captures with the same header and first packet.
  uint64_t key = 0;
  uint64_t offset = 0;
  uint64_t checksum = 0;
  /// The checksum of the shorter prefix that the chunk extends, whose record this one replaces.
  uint64_t previous_checksum = 0;

  bool operator==(const CapturePrefix&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, offset, checksum, previous_checksum);
  }
};

/// A tap's message that precedes a chunk, and lists the prefixes that the chunk completes.
struct CaptureProgress {
  static constexpr uint8_t kType = 11;
  /// So many fit into a message.
  static constexpr size_t kMaxPrefixCount = 100;

  /// The generation's size after the chunk.
  uint64_t byte_count = 0;
  std::vector<CapturePrefix> prefixes;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(byte_count, prefixes);
  }
};

/// The prefix is accepted if `generation` has at least `byte_count` bytes. So neither a chunk that never arrived nor an
/// abort that discards chunks has to change a record. This is stored data.
struct CaptureRecord {
  CapturePrefix prefix;
  uint32_t generation = 0;
  uint64_t sequence = 0;
  uint64_t byte_count = 0;

  bool operator==(const CaptureRecord&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(prefix, generation, sequence, byte_count);
  }
};

/// A part of a name's records.
struct CapturePage {
  /// The cursor of the first page.
  static constexpr uint64_t kFirstCursor = 1;

  std::vector<CaptureRecord> records;
  /// 0 after the last page.
  uint64_t next_cursor = 0;
  /// Ingress has deleted older records of the name for lack of space.
  bool is_incomplete = false;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(records, next_cursor, is_incomplete);
  }
};

}  // namespace eagerpipe
