#pragma once

#include <functional>
#include <memory>

#include "protocol/event_lines.h"
#include "sink/result_partition.h"

namespace eagerpipe {

/// Reads the lines of one stream's committed results, in sequence order.
class StoredResultReader {
 public:
  enum class Outcome : uint8_t { kPending, kComplete, kDeleted };

  /// `on_readable` runs when a call that was pending can continue. It may destroy the reader.
  StoredResultReader(ReplicatedLog& log, const ResultPartition& partition, const SinkStream& stream,
                     std::function<void()> on_readable)
      : log_(log), partition_(partition), stream_(stream), on_readable_(std::move(on_readable)) {}

  /// Passes the retained lines of result `sequence` to `handle_line`. Repeat it while it is pending. Throws FormatError
  /// if the log cannot be read.
  Outcome read_result(uint64_t sequence, const std::function<void(std::string_view)>& handle_line);

 private:
  /// The stream's first piece after `index_`, from result `sequence` on.
  std::optional<ResultRecord> find_next_piece(uint64_t sequence);

  ReplicatedLog& log_;
  const ResultPartition& partition_;
  const SinkStream& stream_;
  std::function<void()> on_readable_;

  /// The entries up to this one are read or skipped, and so many bytes of the next piece.
  EntryIndex index_ = 0;
  uint64_t offset_ = 0;
  std::optional<ResultRecord> piece_;
  /// The pieces of the current result that are read.
  uint32_t piece_count_ = 0;
  std::unique_ptr<PendingRead> read_;
  std::optional<Slice> read_bytes_;
  LineSplitter lines_;
};

}  // namespace eagerpipe
