#pragma once

#include <cstdint>
#include <optional>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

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

/// A chunk as it was cut from an input, before it has a sequence in a stream.
struct InputChunk {
  Bytes bytes;
  InputPosition start;
  InputPosition end;
  /// The file header and interface descriptions that a stream needs if it starts with this chunk.
  Bytes preamble;
  /// As in ChunkInfo.
  uint64_t dropped_packet_count = 0;
  int64_t time_ns = 0;
  bool is_last = false;
  /// The input is never read twice, so its checksum is not of its bytes. It counts fragments from a random number.
  bool is_numbered = false;
  /// An earlier sender had this chunk.
  bool may_be_accepted = false;
  /// The chunk stands for damaged or missing fragments of a spool. It has no bytes, and their packets are dropped.
  /// `preamble` is that of what follows.
  bool is_gap = false;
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
  /// The source may forget all before `position`, which is the start or end of a chunk or fragment.
  virtual void release(const InputPosition& /*position*/) {}

  /// No further chunk comes, although none was the last.
  virtual bool is_exhausted() const { return false; }
  /// No further chunk comes until some are released.
  virtual bool is_full() const { return false; }
};

}  // namespace eagerpipe
