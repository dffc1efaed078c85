#pragma once

#include <deque>

#include "protocol/tap_messages.h"
#include "tap/chunk_source.h"
#include "tap/read_scheduler.h"

namespace eagerpipe {

/// Numbers the chunks of one generation, and keeps them in memory until they are accepted.
class ChunkQueue {
 public:
  struct Chunk {
    ChunkHeader header;
    /// Empty once a LaneSender has them.
    Bytes bytes;
    InputPosition end;
    /// Set if the chunk changes the generation's.
    std::optional<InputMapping> mapping;
    CaptureProgress progress;
  };

  ChunkQueue(ReadScheduler& scheduler, uint16_t lane_count) : scheduler_(scheduler), lane_count_(lane_count) {}

  /// Discards all chunks, and continues at the generation's accepted `position`.
  void reset(const StreamPosition& position);
  /// The end of the chunks.
  const StreamPosition& get_position() const { return position_; }
  bool is_empty() const { return chunks_.empty(); }
  /// It is not far enough ahead of the sending.
  bool needs_chunk() const;

  /// Adds `chunk`, after its preamble if the generation lacks that, and returns it. `is_source_exhausted` says that no
  /// further one comes.
  Chunk& push_chunk(InputChunk chunk, bool is_source_exhausted);
  /// The next chunk reports them.
  void add_dropped_packets(uint64_t count) { unsent_dropped_count_ += count; }
  bool has_unsent_drops() const { return unsent_dropped_count_ > 0; }

  Chunk& get_chunk(uint64_t sequence) { return chunks_[sequence - chunks_.front().header.chunk.sequence]; }
  /// Null if the queue ends before `sequence`.
  const Chunk* start_chunk(uint64_t sequence);
  /// As TapStreamHandler::is_own_position.
  bool is_own_position(const StreamPosition& position) const;
  /// Removes and returns the first chunk if it is below `next_sequence`.
  std::optional<Chunk> pop_accepted_chunk(uint64_t next_sequence);

 private:
  Chunk& append_chunk(InputChunk chunk);

  ReadScheduler& scheduler_;
  uint16_t lane_count_;
  std::deque<Chunk> chunks_;
  size_t byte_count_ = 0;
  StreamPosition position_;
  /// The first chunk that was never started.
  uint64_t unstarted_sequence_ = 0;
  uint64_t accepted_checksum_ = 0;
  /// The last chunk was a gap without a preamble.
  bool needs_preamble_ = false;
  uint64_t unsent_dropped_count_ = 0;
};

}  // namespace eagerpipe
