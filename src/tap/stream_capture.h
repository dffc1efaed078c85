#pragma once

#include <string>

#include "capture/chunk_cutter.h"
#include "capture/record_filter.h"
#include "tap/spool_writer.h"

namespace eagerpipe {

/// Spools a capture that can be read only once, as its bytes arrive.
class StreamCapture {
 public:
  enum class Kind : uint8_t {
    /// The stream's only capture. Its damage is spooled too, and its chunks are those of `analyze` unless time cuts
    /// one.
    kOnlyCapture,
    /// Its damage is left out, so that it cannot affect the stream's other captures.
    kOneOfCaptures,
    /// Its packets have this host's time, and arrive without delay.
    kInterface,
  };

  StreamCapture(SpoolWriter& writer, Kind kind);

  /// Returns memory for the next bytes; commit then says how many were filled.
  MutableByteView get_space(size_t size) { return filter_ ? filter_->get_space(size) : cutter_.get_space(size); }
  void commit(size_t size) { filter_ ? filter_->commit(size) : cutter_.commit(size); }
  /// Spools the whole records so far. An interface passes its own instead, which are at most a chunk or one record.
  void write_records(ByteView whole_records = {});
  /// If the input has nothing to read now: the packet time that its link has reached, if that is known to be quiet.
  std::optional<int64_t> find_quiet_time_ns() const;
  /// The time of the last spooled packet.
  std::optional<Duration> find_packet_time() const;
  Duration get_first_packet_time() const { return Duration(scanner_.get_first_time_ns()); }
  /// Returns why the capture is not intact; empty if it is. With `is_interrupted`, an incomplete last record is no
  /// damage. Either way, one that is left out counts as a dropped packet.
  std::string finish(bool is_interrupted, bool has_read_error = false);

  /// The last packet arrived when it was captured, so the capture is no replay and has no backlog.
  bool is_current() const { return is_current_; }
  /// After finish: the input has ended inside a record.
  bool is_truncated() const { return is_truncated_; }
  bool has_partial_record() const {
    return cutter_.get_buffered_bytes() > 0 || (filter_ && filter_->ends_inside_record());
  }

 private:
  SpoolWriter& writer_;
  Kind kind_;
  bool keeps_damage_;
  /// With kOneOfCaptures, it replaces the cutter.
  std::optional<RecordFilter> filter_;
  ChunkCutter cutter_;
  CaptureScanner scanner_;
  bool is_current_ = false;
  bool is_truncated_ = false;
  TimePoint packet_arrival_time_;
};

}  // namespace eagerpipe
