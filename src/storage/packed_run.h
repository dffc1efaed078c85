// The form in which a partition's cold entries stay in memory (journal/cold-entries.md). Snapshots store it too, so
// a change of the rows needs a new version of the SnapshotRecord.
#pragma once

#include <bitset>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/entry.h"

namespace eagerpipe {

/// Entries of one partition in index order, each as a row of differences to the rows before it. A result takes about 19
/// bytes. The entries are live and intact, and release nothing. A row never changes; it is only marked as removed.
struct PackedRun {
  static constexpr size_t kMaxRowCount = 256;
  /// A size class of the allocator, which the last row seldom exceeds.
  static constexpr size_t kMaxBytes = 4096;
  static constexpr size_t kUsualMaxRowBytes = 32;

  Bytes rows;
  std::bitset<kMaxRowCount> removed_rows;
  /// These three include the removed rows.
  absl::InlinedVector<uint64_t, 1> keys;
  EntryIndex last_index = 0;
  uint16_t row_count = 0;
  /// These two do not.
  uint16_t live_count = 0;
  uint16_t absent_count = 0;
  PartitionId partition = 0;

  bool is_full() const { return row_count == kMaxRowCount || rows.size() + kUsualMaxRowBytes > kMaxBytes; }
};

/// Decodes the rows of a run in order, and appends rows after the last.
class PackedRunCursor {
 public:
  /// Goes before the first row of `run`, which may be null.
  void rewind(PackedRun* run);
  PackedRun* get_run() const { return run_; }
  /// Goes to the next row, removed or not. Returns false at the last.
  bool read_row();
  /// Reads the remaining rows first. The run is not full, and `entry` has a higher index than all its rows.
  void append_row(const Entry& entry);

  // The current row. Before the first, its index is 0 and it counts as removed.
  EntryIndex get_index() const { return entry_.fields.index; }
  uint64_t get_key() const { return templates_[template_index_].key; }
  bool is_absent() const { return entry_.is_absent; }
  bool is_removed() const { return read_count_ == 0 || run_->removed_rows[read_count_ - 1]; }
  /// The result is valid until the cursor moves.
  const Entry& complete_entry();
  EntryPointer create_entry() { return std::make_shared<Entry>(complete_entry()); }
  void remove_row();
  /// Undoes remove_row if the row equals `entry`, and returns whether it does.
  bool restore_row(const Entry& entry);

 private:
  /// The key and metadata of the latest of some similar rows, such as the results of one stream. A row has only the
  /// bytes in which it differs from its template.
  struct Template {
    uint64_t key = 0;
    /// A range of `metadata_`.
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  ByteView get_metadata(const Template& source) const {
    return ByteView(metadata_).subspan(source.offset, source.size);
  }
  /// Returns the count of templates if none is similar enough.
  size_t find_template(const Entry& entry) const;
  void read_layout(const uint8_t*& position);
  void read_metadata(const uint8_t*& position, uint8_t flags);

  PackedRun* run_ = nullptr;
  size_t read_bytes_ = 0;
  size_t read_count_ = 0;
  /// The current row. Only complete_entry adds what its template has.
  Entry entry_;
  size_t template_index_ = 0;
  std::vector<Template> templates_;
  Bytes metadata_;
};

}  // namespace eagerpipe
