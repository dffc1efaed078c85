#pragma once

#include <memory>

#include "archive/chunk_label.h"
#include "protocol/lane_messages.h"

namespace eagerpipe {

/// Follows one stream's records as its chunks arrive at the primary, while they are in cache.
///
/// It follows the file headers even without an archive, because a stream can outlive the decision to keep packets. Its
/// time and memory are bounded for any input: what it cannot follow gets a label that says nothing.
class ChunkLabeler {
 public:
  ChunkLabeler();
  ~ChunkLabeler();

  /// Continues after the chunk whose label, or the checkpoint whose state, is the rest of `metadata`.
  void load_state(ByteReader& metadata);
  /// Appends the state after the last finished chunk to a checkpoint's `metadata`, if that state is known.
  Bytes append_state(Bytes metadata) const;

  /// Abandons an unfinished chunk. With `is_archived`, the label describes the packets.
  void begin_chunk(const ChunkInfo& chunk, const LaneInfo& lanes, bool is_archived);
  void add_bytes(ByteView bytes);
  /// Follows the chunk's last bytes. Completes `label`, which names the stream if the chunk is archived. Returns
  /// `metadata` and the label, unless that is empty. They stay valid until this thread's next call.
  ByteView append_label(ByteView metadata, ChunkLabel label);
  /// The log has taken the chunk with that label.
  void finish_chunk();

 private:
  class Scan;
  class LaneScan;

  ReaderState state_;
  /// Null while the input is no capture.
  std::unique_ptr<Scan> scan_;
  /// Of the current chunk of an archived lane.
  std::unique_ptr<LaneScan> lane_scan_;
  ChunkInfo chunk_;
  bool is_archived_ = false;
  /// The format is not known, and a file header may start the chunk.
  bool awaits_header_ = false;
};

}  // namespace eagerpipe
