#pragma once

#include <map>

#include "tap/sender_options.h"

namespace eagerpipe {

/// Reads a source for sending, and finds the parts of a directory's files that the cluster's CaptureRecords cover. The
/// ledger normally keeps those out of the spool, but it may be missing or old, and the cluster may not have answered
/// when they were spooled.
///
/// A record has one checksum, at its end. So a chunk waits while the filter reads ahead to there. If the source ends
/// or fills up first, the file probably repeats the record, and is withheld unless its later bytes differ.
class CaptureFilter {
 public:
  /// The records are those of `options.accepted`.
  CaptureFilter(ChunkSource& source, const SenderOptions& options) : source_(source), options_(options) {}

  /// As ChunkSource::read_chunk. If it returns nothing while `is_reading_ahead`, the next call continues.
  std::optional<InputChunk> read_chunk();
  bool is_reading_ahead() const { return is_reading_ahead_; }
  bool is_exhausted() const { return !held_chunk_ && source_.get_state().is_exhausted; }
  /// Some file matches a record that a pending abort can take back.
  bool depends_on_pending_abort() const { return depends_on_pending_abort_; }
  /// Removes the covered bytes from the last chunk, and returns whether any other is left. `prefixes` gets those that
  /// the rest completes.
  bool remove_covered_bytes(InputChunk& chunk, std::vector<CapturePrefix>& prefixes);
  /// Reports the withheld files that have not reached their records.
  void report_withheld_files();

 private:
  /// A file that has not reached the end of a record with its key.
  struct Comparison {
    /// The start and end offsets in the input of its bytes since the last match. They are covered if it is withheld.
    std::map<uint64_t, uint64_t> ranges;
    bool is_withheld = false;
    CaptureRange last_range;
  };

  void compare_chunk(const InputChunk& chunk);
  void compare_range(const CaptureRange& range, ByteView bytes);
  bool delays_held_chunk(const Comparison& comparison) const;
  void report_withheld_file(const Comparison& comparison, std::string_view cause) const;

  ChunkSource& source_;
  const SenderOptions& options_;
  std::optional<InputChunk> held_chunk_;
  InputPosition compared_end_;
  /// By the file's key and its checksum so far.
  std::map<std::pair<uint64_t, uint64_t>, Comparison> comparisons_;
  /// As Comparison::ranges.
  std::map<uint64_t, uint64_t> covered_ranges_;
  bool is_reading_ahead_ = false;
  bool depends_on_pending_abort_ = false;
};

}  // namespace eagerpipe
