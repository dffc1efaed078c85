#pragma once

#include <deque>
#include <list>
#include <set>

#include "storage/log_store.h"

namespace eagerpipe {

/// Frees the oldest segment by copying its live records to the end of the log. It does so when free segments run short,
/// and earlier if next to nothing is live, so that a lightly used log keeps to a few files and recovers quickly.
///
/// Copying a run of full segments would free nothing, and stop the writers meanwhile. So a segment that is fuller than
/// the mean is retained: only its entry records are copied. It is freed later, when it is the emptiest. The head also
/// passes a segment in that way to reach a damaged one, or a run of dead ones.
class Compactor {
 public:
  static constexpr int64_t kStartFreeSegmentCount = 8;
  /// The writers leave this many free: the compactor may fill them before the segment that it copies is free.
  static constexpr int64_t kReservedSegmentCount = 3;

  /// The damaged segments of `log` are freed at once, so that the next recovery does not meet the damage again.
  Compactor(EventLoop& loop, LogStore& store, const RecoveredLog& log);

  /// Does what is possible without waiting for the disk.
  void run();
  void free_damaged_segment(uint64_t sequence);
  /// Extents have passed to another Entry, so the moves that were planned for them do nothing.
  void invalidate_plan() { has_unplanned_extents_ = true; }
  uint64_t get_copied_bytes() const { return copied_bytes_; }

 private:
  /// An extent of the entry, or with kRecord, its entry record.
  struct Move {
    static constexpr size_t kRecord = SIZE_MAX;

    EntryPointer entry;
    size_t extent_index = kRecord;
  };

  /// The segment that is being emptied.
  struct Victim {
    uint64_t sequence = 0;
    /// Its fragments stay.
    bool is_retained = false;
  };

  std::optional<Victim> choose_victim();
  /// Retains the head, unless it is better freed.
  Victim choose_head_victim();
  /// Returns the last segment up to which the log is mostly dead, or 0.
  uint64_t find_dead_prefix() const;
  bool is_sparse(const Segment& segment) const;
  /// The segments that a lightly used log may have, those of its partition records included.
  size_t get_small_segment_count() const;
  /// The space of the partition records in the segment `sequence`, or with 0, in all segments.
  uint64_t sum_header_bytes(uint64_t sequence) const;
  /// `is_head_durable` says whether the head may be chosen.
  std::optional<Victim> choose_emptiest_segment(bool is_head_durable);
  bool can_retain_segment(const Segment& segment, uint64_t header_bytes) const;
  uint64_t sum_live_bytes() const;
  void plan_moves();
  void plan_entry(const EntryPointer& entry);
  void start_move(const Move& move);
  void move_extent(const Move& move, const Slice& data);
  void finish_victim();

  LogStore& store_;
  SegmentLog& segments_;
  /// After a loss of records, no segment up to this one is retained.
  const uint64_t suspect_sequence_;
  std::set<uint64_t> damaged_sequences_;
  /// The head moves past this segment, because most segments up to it are dead.
  uint64_t dead_prefix_sequence_ = 0;
  std::optional<Victim> victim_;
  /// The last segment of the log at the last search for sparse segments. The search repeats once per segment.
  uint64_t searched_sequence_ = 0;
  std::deque<Move> moves_;
  bool has_unplanned_extents_ = false;
  std::list<PayloadRead> reads_;
  size_t pending_read_count_ = 0;
  uint64_t copied_bytes_ = 0;
  Task task_;
};

}  // namespace eagerpipe
