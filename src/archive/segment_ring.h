#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "archive/archive_files.h"
#include "storage/segment_archive.h"

namespace eagerpipe {

/// The files that contain archived payloads: the log's own segments, and a ring of those that it has freed.
///
/// Methods block, and throw Error. One thread calls those that are not const, and any thread `contains` and `read`.
class SegmentRing {
 public:
  explicit SegmentRing(ArchiveFiles& files) : files_(files) {}

  /// Takes its own among `files`.
  void load(const std::vector<ArchiveFileStatus>& files);

  void add_log_segment(const SegmentIdentity& segment);
  /// The log uses the file again.
  void remove_log_segment(const SegmentIdentity& segment);
  /// Renames a freed segment into the ring.
  void archive_segment(const SegmentIdentity& segment);
  /// Writes payloads from another shard as a file of the ring, with the identifier `segment_id`.
  void import_segment(uint64_t segment_id, ByteView bytes);

  /// Removes the oldest file of the ring.
  void remove_oldest_file();
  /// Instead makes it the log's free file in place of the archived `segment`. Returns false if it only removed it.
  bool recycle_oldest_file(const SegmentIdentity& segment);

  /// Null if the ring is empty.
  const ArchiveFileStatus* find_oldest_file() const { return ring_.empty() ? nullptr : &ring_.front().status; }
  uint64_t get_file_bytes() const { return file_bytes_; }
  size_t get_file_count() const { return ring_.size(); }

  /// Visits the ring's files with their segment identifiers, the oldest first. That is also the order of their names.
  void visit_files(absl::FunctionRef<void(uint64_t, const std::string&)> visitor) const;
  /// Null unless the ring has that file.
  std::optional<uint64_t> find_segment_id(const std::string& name) const;
  bool is_in_log(uint64_t segment_id) const;
  /// Zeroes a file of the ring, apart from `retained_ranges`, which may overlap and are in any order.
  void zero_file_except(const std::string& name, std::vector<FileRange> retained_ranges);

  bool contains(uint64_t segment_id) const;
  void read(uint64_t segment_id, std::span<const FileRead> reads) const;

 private:
  struct RingFile {
    uint64_t segment_id = 0;
    /// In the log; kImportedSequence for a file that was no segment.
    uint64_t sequence = 0;
    ArchiveFileStatus status;
  };

  static constexpr uint64_t kImportedSequence = UINT64_MAX;

  static std::string format_name(uint64_t number, uint64_t segment_id, uint64_t sequence);
  void push_file(RingFile file);
  RingFile pop_file();
  std::optional<std::string> find_name(uint64_t segment_id) const;

  ArchiveFiles& files_;
  std::deque<RingFile> ring_;
  uint64_t file_bytes_ = 0;
  uint64_t next_number_ = 1;
  /// Guards `names_`.
  mutable std::mutex name_mutex_;
  absl::flat_hash_map<uint64_t, std::string> names_;
  /// Held from the rename of a log segment until `names_` has the new name.
  mutable std::mutex rename_mutex_;
};

}  // namespace eagerpipe
