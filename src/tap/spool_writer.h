#pragma once

#include <string>

#include "base/time.h"
#include "capture/chunk_cutter.h"
#include "tap/capture_scanner.h"
#include "tap/spool.h"

namespace eagerpipe {

/// Cuts a live input into the spool: by size, by the flush timer, and with empty chunks that advance packet time while
/// the input is quiet. The input is a sequence of capture files. It runs on the input's thread and blocks while the
/// spool is full.
class SpoolWriter {
 public:
  SpoolWriter(Spool& spool, uint32_t chunk_bytes, Duration flush_interval);

  /// Starts a file; the first `cursor.offset` bytes of its content are already spooled. With `keeps_damage`, bytes that
  /// are not valid records are spooled too, so that the pipeline reports them as `analyze` does. Otherwise they are
  /// left out, so that they cannot affect the next file.
  void start_file(bool keeps_damage, FileCursor cursor = {});
  /// Returns memory for the next bytes; commit then says how many were filled.
  MutableByteView get_space(size_t size) { return cutter_.get_space(size); }
  void commit(size_t size);
  /// Returns why the file is not an intact capture; empty if it is. With `is_interrupted`, an incomplete last record is
  /// no damage. Either way, one that is left out counts as a dropped packet.
  std::string end_file(bool is_interrupted);
  /// Ends the stream, after the last file has ended.
  void finish();

  void add_dropped_packets(uint64_t count);
  /// Spools what is due, and returns how long the input may wait before the next call.
  int run_timers();

  uint64_t get_dropped_packet_count() const { return total_dropped_count_; }

 private:
  void write_cut(const ChunkCutter::Chunk& cut);
  void write_chunk(InputChunk chunk);

  Spool& spool_;
  uint32_t chunk_bytes_;
  Duration flush_interval_;
  ChunkCutter cutter_;
  CaptureScanner scanner_;
  bool keeps_damage_ = false;
  bool is_finished_ = false;
  FileCursor cursor_;
  uint64_t offset_;
  uint64_t checksum_;
  uint64_t unreported_dropped_count_ = 0;
  uint64_t total_dropped_count_ = 0;
  TimePoint last_input_time_;
  TimePoint last_chunk_time_;
};

}  // namespace eagerpipe
