#include "tap/spool_writer.h"

#include <algorithm>
#include <utility>

#include "client/stream_checksum.h"

namespace eagerpipe {
namespace {

constexpr Duration kQuietInterval = 1s;
/// Bounds the time until the input notices a request to stop.
constexpr Duration kMaxWait = 100ms;

TimePoint get_time() {
  return std::chrono::steady_clock::now();
}

}  // namespace

SpoolWriter::SpoolWriter(Spool& spool, uint32_t chunk_bytes, Duration flush_interval)
    : spool_(spool),
      chunk_bytes_(chunk_bytes),
      flush_interval_(flush_interval),
      cutter_(chunk_bytes),
      cursor_(spool.get_start().cursor),
      offset_(spool.get_start().offset),
      checksum_(spool.get_start().checksum),
      last_input_time_(get_time()),
      last_chunk_time_(last_input_time_) {}

void SpoolWriter::start_file(bool keeps_damage, FileCursor cursor) {
  cutter_ = ChunkCutter(chunk_bytes_);
  scanner_ = {};
  keeps_damage_ = keeps_damage;
  cursor_ = std::move(cursor);
  last_chunk_time_ = get_time();
}

void SpoolWriter::commit(size_t size) {
  cutter_.commit(size);
  while (const auto cut = cutter_.take_chunk()) {
    write_cut(*cut);
  }
  last_input_time_ = get_time();
}

std::string SpoolWriter::end_file(bool is_interrupted) {
  keeps_damage_ &= !is_interrupted;
  cutter_.finish();
  while (const auto cut = cutter_.take_chunk()) {
    write_cut(*cut);
  }
  if (!keeps_damage_ && scanner_.is_truncated() && !scanner_.get_preamble().empty()) {
    add_dropped_packets(1);
  }
  return is_interrupted && scanner_.is_truncated() ? "" : scanner_.describe_damage();
}

void SpoolWriter::finish() {
  if (!is_finished_) {
    write_chunk({.is_last = true});
  }
}

void SpoolWriter::add_dropped_packets(uint64_t count) {
  unreported_dropped_count_ += count;
  total_dropped_count_ += count;
}

int SpoolWriter::run_timers() {
  const TimePoint now = get_time();
  if (now >= last_chunk_time_ + flush_interval_) {
    while (const auto cut = cutter_.flush()) {
      write_cut(*cut);
    }
  }
  const Duration quiet_time = now - last_input_time_;
  if (quiet_time >= kQuietInterval && now >= last_chunk_time_ + std::max(flush_interval_, kQuietInterval) &&
      scanner_.get_time_ns() > 0) {
    // Relative to the last packet, because the capture's clock need not be this host's.
    write_chunk({.preamble = scanner_.get_preamble(), .time_ns = scanner_.get_time_ns() + quiet_time.count()});
  }
  const Duration until_flush = last_chunk_time_ + flush_interval_ - now;
  return std::chrono::ceil<std::chrono::milliseconds>(until_flush > 0s ? std::min(until_flush, kMaxWait) : kMaxWait)
      .count();
}

void SpoolWriter::write_cut(const ChunkCutter::Chunk& cut) {
  InputChunk chunk{.preamble = scanner_.get_preamble()};
  const size_t valid_bytes = scanner_.scan(cut.bytes);
  ByteView bytes = keeps_damage_ ? cut.bytes : cut.bytes.first(valid_bytes);
  const uint64_t end_offset = cut.offset + bytes.size();
  bytes = bytes.last(std::min<uint64_t>(bytes.size(), end_offset - std::min(end_offset, cursor_.offset)));
  cursor_.offset = cut.is_last ? FileCursor::kWholeFile : std::max(cursor_.offset, end_offset);
  // A file that keeps its damage is the only one, and ends as a regular file does.
  chunk.is_last = is_finished_ = cut.is_last && keeps_damage_;
  if (!bytes.empty() || chunk.is_last) {
    chunk.bytes.assign(bytes.begin(), bytes.end());
    write_chunk(std::move(chunk));
  }
}

void SpoolWriter::write_chunk(InputChunk chunk) {
  chunk.offset = offset_;
  chunk.prior_checksum = checksum_;
  chunk.dropped_packet_count = std::min<uint64_t>(unreported_dropped_count_, UINT32_MAX);
  spool_.append(chunk, cursor_);
  unreported_dropped_count_ -= chunk.dropped_packet_count;
  checksum_ = extend_stream_checksum(checksum_, offset_, chunk.bytes);
  offset_ += chunk.bytes.size();
  last_chunk_time_ = get_time();
}

}  // namespace eagerpipe
