#pragma once

#include "storage/log_store.h"

namespace eagerpipe {

/// Reads the log's cold bytes at a low rate, again and again, so that damage is found while another holder still has
/// the data. A damaged payload makes its entry corrupt. A damaged segment is freed, which writes its live records again
/// from the index in memory.
class Scrubber {
 public:
  /// The pause between passes. A pass ends at what was durable when the previous one ended, so a log that recycles its
  /// segments within this time is never read.
  static constexpr Duration kPassInterval = 10s;

  /// A pass through a large log takes this long.
  static constexpr Duration kMaxPassDuration = 20h;

  /// The start has not verified the segments up to `unverified_sequence`, so a fast pass through them begins at once.
  Scrubber(EventLoop& loop, LogStore& store, uint64_t unverified_sequence);

  /// Returns the pause after a read that took `read_duration` and verified `part_bytes` of a log of `log_bytes`.
  static Duration compute_pause(uint64_t log_bytes, uint64_t part_bytes, Duration read_duration, bool is_first_pass);
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void read_next_part();
  /// `bytes` start with the record at `position_`, which advances past the whole records among them.
  void verify_part(ByteView bytes);
  /// The segment at `position_` is damaged.
  void repair_segment();
  void mark_payload_corrupt(LogPosition position);
  void skip_segment() { position_ = make_position(segments_.find_next_sequence(get_sequence(position_) + 1), 0); }

  EventLoop& loop_;
  LogStore& store_;
  SegmentLog& segments_;
  LogPosition position_ = 0;
  LogPosition pass_end_position_;
  bool is_first_pass_ = true;
  /// The salt of the segment at `position_`.
  uint64_t salt_ = 0;
  uint64_t scrubbed_bytes_ = 0;
  Timer timer_;
};

}  // namespace eagerpipe
