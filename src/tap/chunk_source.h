#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "capture/capture_scanner.h"

namespace eagerpipe {

/// A pcap header for Ethernet.
inline constexpr std::array<uint8_t, 24> kEmptyCapture{0xd4, 0xc3, 0xb2, 0xa1, 2, 0, 4, 0, 0, 0, 0, 0,
                                                       0,    0,    0,    0,    0, 0, 4, 0, 1, 0, 0, 0};

/// A point between two chunks of an input.
struct InputPosition {
  /// Increases with each chunk or fragment of a spool.
  uint64_t index = 0;
  uint64_t offset = 0;
  /// What ChunkHeader::stream_checksum says of all before this point, whichever generations hold it. So a generation's
  /// position names the input that it came from (I15).
  uint64_t checksum = 0;
  /// The packets before this point, with the dropped ones.
  uint64_t packet_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(index, offset, checksum, packet_count);
  }
};

/// The last acknowledgment of a source's packets, which shows later whether the cluster has lost them. Its layout is
/// stored data.
struct Acceptance {
  /// GenerationHintStore::get_name_hash of the stream; 0 if there was none.
  uint64_t name_hash = 0;
  /// The latest history of the stream's partition in which ingress has listed the generation.
  uint64_t history = 0;
  /// As in StreamPosition.
  uint64_t next_sequence = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  uint32_t generation = 0;
  /// Ingress has forgotten the generation, so it has nothing of this source to lose.
  uint32_t is_expired = 0;
};

/// The checksum after a drop count. It has no bytes, so a position could not otherwise tell whether it is accepted.
inline uint64_t add_drop_to_checksum(uint64_t checksum) {
  return checksum >> 32 << 32 | static_cast<uint32_t>(checksum + 1);
}

/// The part of a capture file that one fragment of a directory's spool has. This is stored data.
struct CaptureRange {
  /// As in Fingerprint.
  uint64_t key = 0;
  uint64_t offset = 0;
  uint64_t start_checksum = 0;
  uint64_t end_checksum = 0;
  /// The ledger has a longer capture with this key, from which this one differs.
  bool is_distinct = false;
  std::string file_name;
  /// Not serialized: where the input has the bytes.
  uint64_t input_offset = 0;
  uint64_t size = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(key, offset, start_checksum, end_checksum, is_distinct, file_name);
  }
};

/// A chunk as it was cut from an input, before it has a sequence in a stream.
struct InputChunk {
  Bytes bytes;
  InputPosition start;
  InputPosition end;
  /// What a stream needs if it starts with this chunk; see CaptureScanner::encode_preamble.
  Bytes preamble;
  /// As in ChunkInfo.
  uint64_t dropped_packet_count = 0;
  int64_t time_ns = 0;
  bool is_last = false;
  bool is_input_damaged = false;
  /// An earlier sender had this chunk.
  bool may_be_accepted = false;
  /// An earlier process spooled this chunk, and sent the spool's start to some generation.
  bool continues_generation = false;
  /// The chunk stands for damaged or missing fragments of a spool. It has no bytes, and their packets are dropped.
  /// `preamble` is that of what follows.
  bool is_gap = false;
  /// Of a directory's fragments, in order.
  std::vector<CaptureRange> captures;

  /// Whether the input's `offset` is in `bytes`, or at their end.
  bool has_offset(uint64_t offset) const { return offset >= start.offset && offset - start.offset <= bytes.size(); }
  /// Needs has_offset(offset).
  uint64_t compute_checksum_at(uint64_t offset) const;
  /// Whether this input has the same bytes as another before that one's `position`, which must be in this chunk.
  bool has_position(const InputPosition& position) const {
    return has_offset(position.offset) && compute_checksum_at(position.offset) == position.checksum;
  }
  /// The whole records before the input's `offset`, or all if that is later.
  CaptureRecordPrefix scan_records_before(uint64_t offset) const {
    return scan_record_prefix(preamble, ByteView(bytes).first(std::min(offset - start.offset, bytes.size())));
  }
  /// The offset after the input's first packet; 0 unless this chunk has that.
  uint64_t find_first_packet_end() const;
};

/// A consistent snapshot of a source. A file has the defaults.
struct SourceState {
  /// What this and earlier processes have released, if the source remembers it.
  InputPosition released;
  /// The source has lost that record, and takes its first remaining fragment for the next.
  bool is_released_position_guessed = false;
  std::optional<Acceptance> acceptance;
  /// Without a ledger: whether any process has recorded one, including those of version 0.3.0.
  bool has_acceptance = false;
  bool has_ledger = false;
  /// An input's thread still appends to the source.
  bool is_writing = false;
  bool has_published_fragments = false;
  /// No further chunk comes, although none was the last. A drained source has also released all.
  bool is_exhausted = false;
  bool is_drained = false;
  /// No further chunk comes until some are released, because of the spool's limit or of its file system.
  bool is_full = false;
  bool is_file_system_full = false;
  /// What follows the chunks that were read did not exist when the tap started, so no earlier tap has sent it.
  bool is_rest_new = false;
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = 0;
};

/// The chunks of one stream. Methods throw Error if the source cannot continue.
class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  /// Returns nothing if a live source has no further chunk yet, or if the source is exhausted.
  virtual std::optional<InputChunk> read_chunk() = 0;
  /// Like read_chunk, but for comparison only, and it ends wherever a chunk of an earlier sender may have ended.
  virtual std::optional<InputChunk> read_fragment() { return read_chunk(); }
  /// Reading starts again at the released position; for a file, at its start.
  virtual void rewind() = 0;
  /// Reading continues at an unreleased fragment. Only a source whose chunks have `captures` needs it.
  virtual void seek(const InputPosition& /*position*/) {}
  /// The source may forget all before `position`, which is the start or end of a chunk or fragment.
  virtual void release(const InputPosition& /*position*/) {}
  /// Precedes the release of packets that the cluster has got from this source.
  virtual void record_acceptance(const Acceptance& /*acceptance*/) {}
  virtual SourceState get_state() const { return {}; }
  /// Deletes what a drained source no longer needs.
  virtual void remove_files() {}
};

}  // namespace eagerpipe
