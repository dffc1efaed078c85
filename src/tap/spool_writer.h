#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "base/time.h"
#include "capture/capture_scanner.h"
#include "tap/spool.h"

namespace eagerpipe {

/// Writes the records of one or more captures to a spool as one stream, and publishes them by size and by the flush
/// timer. It runs on the input's thread, and waits while the file system is full.
class SpoolWriter {
 public:
  /// All that a later process needs to continue.
  struct State {
    Spool::Commit end;
    /// Of the capture that was written last.
    Bytes preamble;

    template <class Archive>
    void serialize(Archive& archive) {
      archive(end, preamble);
    }
  };

  SpoolWriter(Spool& spool, State state, Duration flush_interval);

  /// `commit` is called before each publication, which then happens after `publication_bytes` instead of a chunk's. It
  /// may throw NoSpaceError.
  void set_commit(std::function<void(const State& state)> commit, uint64_t publication_bytes);

  /// Scans the next bytes of `scanner`'s capture and writes the valid records, after their preamble if another capture
  /// was written in between. Returns their size. With `keeps_damage` the other bytes are written too, so that the
  /// pipeline reports them as `analyze` does. The bytes must not exceed a chunk, unless they are one record. `capture`
  /// has their start in a directory's file.
  size_t write_records(CaptureScanner& scanner, ByteView bytes, bool keeps_damage = false,
                       std::optional<CaptureRange> capture = {});
  void add_dropped_packets(uint64_t count);
  /// Says that the input has no packet before `time_ns` left. Calls within the quiet interval of the last are ignored.
  void advance_time(int64_t time_ns);
  void set_partial_packet(bool has_partial_packet) { spool_.set_partial_packet(has_partial_packet); }
  /// Says that the following fragments did not exist when the tap started; with `includes_earlier`, that none did.
  void mark_as_new(bool includes_earlier) { spool_.set_new_index(includes_earlier ? 0 : state_.end.position.index); }
  /// See ChunkInfo::is_input_damaged.
  void mark_input_as_damaged() { is_input_damaged_ = true; }
  /// Ends the generation, if one has begun or `is_required`.
  void finish(bool is_required);

  void publish();
  /// Publishes what is due, and returns how many milliseconds the input may wait before the next call.
  int run_timers();
  /// Whether the spool's limit leaves room for another read, of get_read_bytes(), and its file system for
  /// `reserved_bytes` more.
  bool has_space(uint64_t reserved_bytes = 0) const;
  /// Waits briefly for a release. It publishes first if nothing else could be released.
  void wait_for_release();

  /// Any thread may read its directory and its settings.
  const Spool& get_spool() const { return spool_; }
  size_t get_read_bytes() const;
  uint32_t get_chunk_bytes() const { return spool_.get_settings().chunk_bytes; }
  Duration get_flush_interval() const { return flush_interval_; }
  Duration get_quiet_interval() const { return std::max<Duration>(flush_interval_, 1s); }
  uint64_t get_packet_count() const { return state_.end.position.packet_count; }
  uint64_t get_dropped_packet_count() const { return dropped_packet_count_; }

 private:
  /// `header` has what is not derived from the bytes; `packet_count` is of the bytes.
  void append(FragmentHeader header, ByteView bytes = {}, uint64_t packet_count = 0,
              const std::optional<CaptureRange>& capture = {});
  /// Calls `write` until it throws no NoSpaceError, and `prepare_wait` before each wait for space.
  void retry_write(const auto& write, const auto& prepare_wait);

  Spool& spool_;
  State state_;
  Duration flush_interval_;
  std::function<void(const State&)> commit_ = [](const State&) {};
  uint64_t publication_bytes_;
  InputPosition published_;
  TimePoint publication_time_;
  TimePoint next_quiet_time_;
  uint64_t dropped_packet_count_ = 0;
  bool is_input_damaged_ = false;
  bool has_reported_full_file_system_ = false;
};

}  // namespace eagerpipe
