#pragma once

#include <functional>

#include "runtime/disk.h"
#include "storage/entry.h"

namespace eagerpipe {

/// A segment and its file. Sequence numbers repeat after a log is wiped or restored, so only `salt` identifies it.
struct SegmentIdentity {
  uint64_t sequence = 0;
  uint64_t salt = 0;
  FileId file = 0;
};

/// Keeps the segments that a log frees, and knows which entries they contain. See docs/packets.md.
///
/// The log reports each entry once, when it is known to be committed or else when it is removed. A start reports the
/// entries of all remaining segments again, so the archive need not store a report before that segment leaves the log.
class SegmentArchive {
 public:
  struct LogCallbacks {
    /// Returns a position below which every entry record is reported.
    std::function<LogPosition()> find_reported_position;
    /// prepare_release may succeed now.
    std::function<void()> retry_release;
  };

  virtual ~SegmentArchive() = default;

  /// Follows the segments and entries of the recovered log. Empty callbacks detach the log.
  virtual void attach_log(LogCallbacks callbacks) = 0;
  /// Precedes the entries that have bytes in that segment.
  virtual void add_segment(uint64_t sequence, uint64_t salt) = 0;
  virtual void set_segment_file(uint64_t sequence, FileId file) = 0;
  /// Without `is_committed`, the entry may still have committed on other holders.
  virtual void add_entry(const Entry& entry, bool is_committed) = 0;
  /// Returns whether the reports that a start would rebuild from the segments up to `sequence` are stored. If not, it
  /// calls `retry_release` once it has stored them.
  virtual bool prepare_release(uint64_t sequence) = 0;
  /// Takes the closed file of a segment that has left the log. `handler` learns whether a free file now has its name.
  /// The log may still need `unallocated_bytes` of the file system for its own files.
  virtual void take_segment(const SegmentIdentity& segment, uint64_t unallocated_bytes,
                            std::function<void(bool has_free_file)> handler) = 0;
};

}  // namespace eagerpipe
