#pragma once

#include <optional>

#include "sink/event_reconciler.h"
#include "sink/result_writer.h"
#include "sink/stored_result_reader.h"

namespace eagerpipe {

/// The pieces of an unfinished result that other code has written. The reconciler has their events.
struct ComparedPieces {
  uint64_t sequence = 0;
  uint64_t byte_count = 0;
  uint64_t next_event_index = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(sequence, byte_count, next_event_index);
  }
};

/// Stands before the ResultWriter of a route whose results are not just the last stage's output. It applies an
/// EventReconciler and numbers the lines again, and it writes the result of a chunk that has bypassed stages.
class ResultEditor {
 public:
  using Wait = ResultWriter::Wait;

  ResultEditor(BufferPool& pool, ResultWriter& writer, SinkStream& stream)
      : pool_(pool), writer_(writer), stream_(stream) {}

  /// The route's code may differ from that of the stream's committed results, which `reader` reads.
  void start_comparison(std::unique_ptr<StoredResultReader> reader);
  /// The editor's state is the last part of a checkpoint. It is empty if there is none.
  void restore_snapshot(ByteView snapshot);
  Bytes write_snapshot() const;
  /// Between results: whether it would pass the output of the stages on unchanged.
  bool is_idle() const { return reader_ == nullptr && !pieces_ && reconciler_.is_empty(); }

  // These two return false while they wait for the reader.
  /// Precedes write_snapshot. After the last whole stored result, the snapshot then replaces all stored ones.
  bool read_stored_pieces();
  /// Precedes begin_result.
  bool read_stored_result(uint64_t sequence);
  // These are like those of ResultWriter.
  bool begin_result(const ChunkBegin& begin);
  Wait append(Slice& data);
  Wait finish_result(TimePoint arrival_time);

 private:
  /// What becomes of the lines of the current result.
  enum class Mode : uint8_t { kWrite, kCompare, kDiscard };

  bool has_pieces(uint64_t sequence) const { return pieces_ && pieces_->sequence == sequence; }
  /// Gives the reconciler the stored lines of result `sequence` that it lacks.
  StoredResultReader::Outcome read_lines(uint64_t sequence);
  void handle_line(std::string_view line);
  Wait flush_output();

  BufferPool& pool_;
  ResultWriter& writer_;
  SinkStream& stream_;
  EventReconciler reconciler_;
  /// Null unless results before `comparison_end_` are still to be compared.
  std::unique_ptr<StoredResultReader> reader_;
  ResultPosition comparison_end_;

  /// The last result so far precedes a whole stored one. Ingress starts a route with a barrier only if it has none.
  bool expects_stored_result_ = false;
  bool has_finished_replay_ = false;

  Mode mode_ = Mode::kWrite;
  /// Until that result is finished.
  std::optional<ComparedPieces> pieces_;
  uint64_t sequence_ = 0;
  uint64_t event_index_ = 0;
  LineSplitter lines_;
  std::string output_;
  size_t flushed_bytes_ = 0;
};

}  // namespace eagerpipe
