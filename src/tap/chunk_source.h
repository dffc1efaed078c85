#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

/// A chunk as it was cut from an input, before it has a sequence in a stream.
struct InputChunk {
  Bytes bytes;
  /// The position in the input, and the stream checksum of all before it. Only a source's first chunk needs the latter.
  uint64_t offset = 0;
  uint64_t prior_checksum = 0;
  /// The file header and interface descriptions that a stream needs if it starts with this chunk.
  Bytes preamble;
  /// As in ChunkInfo.
  uint32_t dropped_packet_count = 0;
  int64_t time_ns = 0;
  bool is_last = false;
  /// Identifies the chunk to ChunkSource::release.
  uint64_t id = 0;
};

/// The chunks of one stream. Methods throw Error if the source cannot continue.
class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  /// Returns nothing if a live source has no further chunk yet, or if the source is exhausted.
  virtual std::optional<InputChunk> read_chunk() = 0;
  /// Reading starts again at the oldest chunk that is not released; for a file, at its start.
  virtual void rewind() = 0;
  /// The source may forget this chunk and all before it.
  virtual void release(uint64_t /*chunk_id*/) {}

  /// The chunks were left by a process that was killed, so the first ones may be accepted already.
  virtual bool is_recovered() const { return false; }
  /// A recovered source has no further chunk, although none was the last.
  virtual bool is_exhausted() const { return false; }
  /// No further chunk comes until some are released.
  virtual bool is_full() const { return false; }
};

}  // namespace eagerpipe
