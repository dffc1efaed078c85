#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "tap/capture_file.h"
#include "tap/file_ledger.h"
#include "tap/overwrite_check.h"
#include "tap/reporter.h"

namespace eagerpipe {

/// A directory that changes faster than it can be listed must not keep the tap from reading it, or from ending.
inline constexpr uint64_t kMaxStaleListingCount = 20;

/// Keeps a ledger's records in step with a directory, and counts the packets that leave it unsent.
class DirectoryIndex {
 public:
  /// Those of a file's content, for the FileMerger.
  struct PacketTimes {
    int64_t first_ns = 0;
    /// The file has no unsent packet before this time.
    int64_t next_ns = first_ns;
    /// The time of its last packet when it had `measured_bytes`.
    int64_t last_ns = INT64_MIN;
    uint64_t measured_bytes = 0;
  };

  /// A present file.
  struct File {
    uint64_t record_id = 0;
    /// Equal for names that differ only in digits, as those of one writer do.
    uint64_t series_id = 0;
    /// As in the last ListedFile. The record has an unreliable status without its change time.
    FileAttributes status;
    bool is_status_reliable = true;
    /// It has bytes that the last listing found, and that are not spooled.
    bool is_pending = false;
    /// It is no longer listed, but still open.
    bool is_unlinked = false;
    bool is_damage_reported = false;
    /// Set once this process has read its first packet.
    std::optional<PacketTimes> times;
    /// It was modified without growing since `sender` was opened, so what that has passed must be compared again.
    bool needs_comparison = false;
    /// It was read to its end, or has failed, since close_input.
    bool is_finished = false;
    /// Set after a read error, and during an overwrite: it is not pending before this time.
    std::optional<TimePoint> retry_time;
    uint64_t listing_number = 0;
    /// Positioned at the end of the record's `sent`, and of its `seen`.
    std::unique_ptr<CaptureFile> sender;
    std::unique_ptr<CaptureFile> counter;
    /// Open while the file has no packet: a buffering writer may flush it and move it away between two listings.
    FileDescriptor descriptor{};

    /// Invalid if the file is not open.
    const FileDescriptor& get_descriptor() const { return sender ? sender->get_descriptor() : descriptor; }
  };

  DirectoryIndex(const std::filesystem::path& directory, bool is_followed, FileLedger& ledger, SpoolWriter& writer,
                 Reporter& reporter);

  /// Lists the directory. Returns the ids of the pending files, oldest first.
  std::vector<uint64_t> refresh() { return apply_listing(list_files(directory_)); }
  /// As refresh. The files may have changed since `listing` was taken.
  std::vector<uint64_t> apply_listing(const std::vector<ListedFile>& listing);
  /// As refresh. Later listings return only what is left of this one's files, under any name, so that a fast writer
  /// cannot keep the tap running.
  std::vector<uint64_t> close_input();
  /// After close_input: those of its files that are neither sent nor reported.
  size_t count_unsent_files() const;
  /// Null if the file is gone.
  File* find_file(uint64_t file_id);
  const FileRecord& get_record(const File& file) const { return ledger_.get_record(file.record_id); }
  std::string get_path(const FileRecord& record) const { return directory_ / record.name; }
  FileCursor get_position(const File& file) const { return {file.status.modification_time_ns, get_record(file).name}; }

  /// Opens the file at its start. Returns null if it is gone. Throws FileReadError.
  std::unique_ptr<CaptureFile> open_reader(const File& file, size_t read_bytes) const;
  /// As open_reader, but it gives a file that was changed in place a new record. It returns null, and ends is_pending,
  /// if the file is gone or is being overwritten.
  std::unique_ptr<CaptureFile> open_file(File& file, size_t read_bytes);
  /// Records what `reader` has passed. If the record has other content, that is gone, and the file gets a new record.
  void record_content(File& file, CaptureFile& reader);
  /// Records that `reader` has passed all that the listing found. Returns false if the file was overwritten instead.
  bool record_end(File& file, CaptureFile& reader);
  /// Gives the file a new record, and closes its readers other than `kept_reader`. Ends is_pending if the file is
  /// shorter than it was listed.
  void replace_record(File& file, const CaptureFile* kept_reader = nullptr);
  /// The file has no unsent bytes. This may destroy `file`.
  void finish_file(File& file);
  /// Reports `error`. The record stays unsent, so a later listing or run continues with it.
  void postpone_file(File& file, const FileReadError& error);
  /// Some file is gone with unsent bytes, so its packets may be in one that is not listed yet.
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
  /// The files at close_input.
  struct ClosedInput {
    std::unordered_set<uint64_t> record_ids;
    std::unordered_set<uint64_t> content_keys;
    int64_t newest_time_ns = 0;
  };
  using SeriesMap = std::unordered_map<uint64_t, Series>;

  bool is_due(const File& file) const;
  /// A copy or a compressed file has the position of its original in the stream, whatever its own time.
  int64_t compute_order_time_ns(const File& file) const;
  /// Returns whether the file has new bytes.
  bool update_file(File& file, const ListedFile& entry);
  /// Reads up to the first packet, which identifies the content even if the file is gone before it is sent.
  void identify_content(File& file);
  void keep_open(File& file, const CaptureFile& reader);
  /// After a failure the descriptor is invalid, and errno has the cause.
  FileDescriptor open_descriptor(const File& file) const;
  /// Returns whether the file is still open, and has unsent bytes.
  bool update_unlinked_file(File& file);
  SeriesMap find_newest_records() const;
  /// Marks the records of writers whose packets may have come and gone between two listings.
  void detect_overtaken_series(const SeriesMap& series_by_id);
  /// Whether the file's tail describes a capture that was spooled up to there.
  bool is_tail_sent(const File& file) const;
  void wait_for_overwrite(File& file);
  /// Retires the capture for which the tap was waiting, if the file now starts with another, whose key is given.
  void retire_withheld_capture(const File& file, uint64_t key);
  void retire_record(uint64_t record_id);
  /// Counts the unsent packets of the gone records that no present file can have.
  void settle_records();
  std::string describe_loss(const FileRecord& record, bool is_exact, uint64_t packet_count) const;
  /// A read error hides whether some file is a copy of `record`'s.
  bool has_unreadable_successor(const FileRecord& record) const;
  /// Without a whole packet, only a name can tell that `record`'s file was compressed or replaced by a copy.
  bool has_named_successor(const FileRecord& record) const;
  /// `record`'s file still has the same whole records and a partial packet, which its present record sends or counts.
  bool has_same_partial_packet(const FileRecord& record) const;
  /// Counts the record's packets that no compatible record has sent or counted, and `unseen_count` more.
  uint64_t count_lost_packets(uint64_t record_id, uint64_t unseen_count);
  /// With `may_grow`, an incomplete last record is not counted.
  void report_damage(File& file, bool may_grow);
  void close_idle_files();

  std::filesystem::path directory_;
  bool is_followed_;
  FileLedger& ledger_;
  SpoolWriter& writer_;
  Reporter& reporter_;
  std::unordered_map<uint64_t, File> files_;
  /// The files that may have a `descriptor`, oldest first.
  std::deque<uint64_t> open_file_ids_;
  /// The listing after which each was gone.
  std::map<uint64_t, uint64_t> gone_listings_by_id_;
  uint64_t listing_number_ = 0;
  bool is_listing_stale_ = false;
  std::optional<ClosedInput> closed_input_;
};

}  // namespace eagerpipe
