#pragma once

#include "sink/event_reconciler.h"
#include "sink/result_writer.h"
#include "sink/stored_result_reader.h"

namespace eagerpipe {

/// Stands before the ResultWriter of a route whose results are not just the last stage's output. It applies an
/// EventReconciler and numbers the lines again, and it writes the result of a chunk that has bypassed stages.
class ResultEditor {
 public:
  using Wait = ResultWriter::Wait;

  ResultEditor(BufferPool& pool, ResultWriter& writer, SinkStream& stream)
      : pool_(pool), writer_(writer), stream_(stream) {}

  /// The route's code may differ from that of the stream's committed results, which `reader` reads.
  void start_comparison(std::unique_ptr<StoredResultReader> reader);
  /// The reconciler's state is the last part of a checkpoint.
  void restore_snapshot(ByteView snapshot) { reconciler_ = EventReconciler(snapshot); }
  Bytes write_snapshot() const { return reconciler_.write_snapshot(); }
  /// Between results: whether it would pass the output of the stages on unchanged.
  bool is_idle() const { return reader_ == nullptr && reconciler_.is_empty(); }

  /// Precedes begin_result. Returns false while it waits for the reader.
  bool read_stored_result(uint64_t sequence);
  // These are like those of ResultWriter.
  bool begin_result(const ChunkBegin& begin);
  Wait append(Slice& data);
  Wait finish_result(TimePoint arrival_time);

 private:
  /// What becomes of the lines of the current result.
  enum class Mode : uint8_t { kWrite, kCompare, kDiscard };

  void handle_line(std::string_view line);
  Wait flush_output();

  BufferPool& pool_;
  ResultWriter& writer_;
  SinkStream& stream_;
  EventReconciler reconciler_;
  /// Null unless results before `comparison_end_` are still to be compared.
  std::unique_ptr<StoredResultReader> reader_;
  ResultPosition comparison_end_;

  Mode mode_ = Mode::kWrite;
  /// The current result follows stored pieces that other code may have written.
  bool follows_pieces_ = false;
  uint64_t sequence_ = 0;
  uint64_t event_index_ = 0;
  LineSplitter lines_;
  std::string output_;
  size_t flushed_bytes_ = 0;
};

}  // namespace eagerpipe
