#pragma once

#include <optional>
#include <vector>

#include "eagerpipe/records.h"

namespace eagerpipe {

/// Merges the lanes' records of one round into one or more chunks of the stream. The next record is the earliest of the
/// lanes' next ones, and on a tie that of the lowest lane. So the merge can continue from the lanes' offsets alone, and
/// holds no more of a lane than its latest input and one record.
class RecordMerger {
 public:
  /// A chunk ends with the record that reaches this size.
  static constexpr size_t kChunkBytes = 1U << 20;

  struct Chunk {
    ChunkInfo info;
    Bytes bytes;
    bool ends_round = false;
  };

  /// `round` is the tap's chunk. `offsets` has the bytes of each lane that are in earlier chunks of this round.
  RecordMerger(const ChunkInfo& round, const std::vector<uint64_t>& offsets);

  /// Returns the index of a lane whose input it needs, or nothing if a chunk is complete.
  std::optional<size_t> merge_records();
  /// `bytes` continue the lane at get_input_bytes.
  void add_input(size_t lane_index, ByteView bytes);
  void end_input(size_t lane_index) { lanes_[lane_index].has_ended = true; }
  /// The lane's input starts again, with other records.
  void restart_input(size_t lane_index);
  void add_error(std::string_view message);
  /// Returns the complete chunk, which has `sequence` and `offset` in the merged stream.
  Chunk take_chunk(uint64_t sequence, uint64_t offset);

  uint64_t get_input_bytes(size_t lane_index) const;
  /// The constructor's `offsets` for a merge that continues after the last chunk.
  std::vector<uint64_t> get_offsets() const;

 private:
  struct Lane {
    Bytes buffer;
    /// The index in `buffer` of the next record, and its offset in the lane's input.
    size_t start = 0;
    uint64_t offset = 0;
    bool has_ended = false;
    /// The lane's last record. It is not part of `offset`, so that a continued merge reads it again.
    ChunkSummaryRecord summary;
  };

  /// The time of a lane's next record, and the lane's index.
  using Head = std::pair<int64_t, size_t>;

  /// Adds the lane's next record to `heads_`, unless it has none. Returns false if that needs input.
  bool read_head(size_t lane_index);
  void move_record(size_t lane_index);

  ChunkInfo round_;
  std::vector<Lane> lanes_;
  /// A min-heap.
  std::vector<Head> heads_;
  /// The lanes whose next record is not known.
  std::vector<size_t> unread_lane_indexes_;
  Bytes output_;
  /// The latest in `output_`.
  int64_t time_ns_ = 0;
};

}  // namespace eagerpipe
