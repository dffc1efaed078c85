#pragma once

#include <filesystem>
#include <memory>
#include <unordered_map>

#include "tap/capture_file.h"
#include "tap/file_ledger.h"
#include "tap/reporter.h"

namespace eagerpipe {

/// Keeps a ledger's records in step with a directory, and counts the packets that leave it unsent.
class DirectoryIndex {
 public:
  /// A present file.
  struct File {
    uint64_t record_id = 0;
    /// Equal for names that differ only in digits, as those of one writer do.
    uint64_t series_id = 0;
    /// As in the last ListedFile. The record has an unreliable status without its change time.
    FileStatus status;
    bool is_status_reliable = true;
    /// It has bytes that the last listing found, and that are not spooled.
    bool is_pending = false;
    /// It is no longer listed, and `sender` still has it open.
    bool is_unlinked = false;
    bool is_damage_reported = false;
    uint64_t listing_number = 0;
    /// Positioned at the end of the record's `sent`, and of its `seen`.
    std::unique_ptr<CaptureFile> sender;
    std::unique_ptr<CaptureFile> counter;
  };

  DirectoryIndex(const std::filesystem::path& directory, bool is_followed, FileLedger& ledger, SpoolWriter& writer,
                 Reporter& reporter);

  /// Lists the directory. Returns the ids of the pending files, oldest first.
  std::vector<uint64_t> refresh() { return apply_listing(list_files(directory_)); }
  /// As refresh. The files may have changed since `listing` was taken.
  std::vector<uint64_t> apply_listing(const std::vector<ListedFile>& listing);
  /// Null if the file is gone.
  File* find_file(uint64_t file_id);
  const FileRecord& get_record(const File& file) const { return ledger_.get_record(file.record_id); }

  /// Opens the file at its start. Returns null, and ends is_pending, if that fails.
  std::unique_ptr<CaptureFile> open_file(File& file, size_t read_bytes);
  /// Records what `reader` has passed. If the record has other content, that is gone, and the file gets a new record.
  void record_content(File& file, const CaptureFile& reader);
  /// Records that `reader` has passed all that the listing found. Returns false if the file was overwritten instead.
  bool record_end(File& file, const CaptureFile& reader);
  /// Gives the file a new record, and closes its readers. Ends is_pending if the file is shorter than it was listed.
  void replace_record(File& file);
  /// The file has no unsent bytes. This may destroy `file`.
  void finish_file(File& file);
  /// Some listed file was gone when it was opened, so its packets may be in one that is not listed yet.
  bool is_listing_stale() const { return is_listing_stale_; }

  /// Reports and counts the damage of the present files, and what is gone unsent.
  void finish();

 private:
  struct Series {
    /// The files that its writer may have had open at the previous listing.
    std::vector<uint64_t> newest_record_ids;
    int64_t newest_time_ns = 0;
    size_t changed_file_count = 0;
    /// A file of `newest_time_ns` or later is unmodified, so the writer has not wrapped around to it.
    bool has_unmodified_newest_file = false;
  };
  using SeriesMap = std::unordered_map<uint64_t, Series>;

  /// Returns whether the file has new bytes.
  bool update_file(File& file, const ListedFile& entry);
  /// Reads up to the first packet, which identifies the content even if the file is gone before it is sent.
  void identify_content(File& file);
  /// After a failure the descriptor is invalid, and errno has the cause.
  FileDescriptor open_descriptor(const File& file) const;
  /// Returns whether the file is still open, and has unsent bytes.
  bool update_unlinked_file(File& file);
  SeriesMap find_newest_records() const;
  /// Marks the records of writers whose packets may have come and gone between two listings.
  void detect_overtaken_series(const SeriesMap& series_by_id);
  void retire_record(uint64_t record_id);
  /// Counts the unsent packets of the gone records that no present file can have.
  void settle_records();
  /// Without a whole packet, only a name can tell that `record`'s file was compressed or replaced by a copy.
  bool has_named_successor(const FileRecord& record) const;
  /// Counts the record's packets that no compatible record has sent or counted, and `unseen_count` more.
  uint64_t count_lost_packets(uint64_t record_id, uint64_t unseen_count);
  void report_damage(File& file, bool is_newest);
  void close_idle_files();

  std::filesystem::path directory_;
  bool is_followed_;
  FileLedger& ledger_;
  SpoolWriter& writer_;
  Reporter& reporter_;
  std::unordered_map<uint64_t, File> files_;
  /// The listing after which each was gone.
  std::map<uint64_t, uint64_t> gone_listings_by_id_;
  uint64_t listing_number_ = 0;
  bool is_listing_stale_ = false;
};

}  // namespace eagerpipe
