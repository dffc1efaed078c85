#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "tap/directory_listing.h"
#include "tap/file_cursor.h"
#include "tap/file_tail.h"
#include "tap/fingerprint.h"
#include "tap/spool_writer.h"

namespace eagerpipe {

/// One content of one file. A file that is overwritten gets a new record.
struct FileRecord {
  enum class State : uint8_t {
    kPresent,
    /// The content is removed or overwritten. It is undecided whether a copy has its unsent packets.
    kGone,
    /// Each packet is sent or counted. The record remains so that a later copy is recognized.
    kSettled,
  };

  /// As `counted_packet_count`: version 0.1.0 may have sent the file. It is neither sent nor counted while it keeps its
  /// modification time.
  static constexpr uint64_t kWithheld = UINT64_MAX;

  State state = State::kPresent;
  std::string name;
  /// Identifies the inode.
  uint64_t file_id = 0;
  /// At the last listing.
  FileAttributes status;
  /// All that the file had with `status` is spooled.
  bool is_sent = false;
  /// `seen` covers all that the file had with `status`.
  bool is_seen = false;
  /// What was read of the file, and what is spooled from it or from a copy.
  Fingerprint seen;
  Fingerprint sent;
  /// What follows `seen`, as in CaptureFile.
  std::string damage;
  bool is_truncated = false;
  bool has_unreadable_packet = false;
  /// The file is gone, and its writer may have added packets that no listing found.
  bool may_have_grown = false;
  /// The packets before this one are sent or counted as dropped.
  uint64_t counted_packet_count = 0;
  /// Of this content, or of the inode's previous one until this has a packet. A settled record has none.
  FileTail tail;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(state, name, file_id, status, is_sent, is_seen, seen, sent, damage, is_truncated, has_unreadable_packet,
            may_have_grown, counted_packet_count);
    if (state != State::kSettled) {
      archive(tail);
    }
  }
};

/// The durable record of what a directory input has spooled (I16). A commit stores the changed records together with
/// the spool's end, so either both survive a crash, or the fragments are discarded and the files are read again.
///
/// It is a file of checksummed commits, which is rewritten when it has doubled. It has a record for each present file,
/// and at most kMaxSettledCount others.
class FileLedger {
 public:
  using Records = std::map<uint64_t, FileRecord>;

  /// The next commit stores its changes.
  struct Header {
    /// At the last commit.
    SpoolWriter::State writer_state;
    /// The directory whose files are present.
    std::string input_directory;
    /// Set until the files that version 0.1.0 has sent are recorded.
    std::optional<FileCursor> released_cursor;
  };

  static constexpr size_t kMaxSettledCount = 65'536;

  static bool exists(const std::filesystem::path& spool_directory);

  /// Loads or creates the ledger. Throws Error.
  explicit FileLedger(const std::filesystem::path& spool_directory);

  std::filesystem::path get_directory() const { return path_.parent_path(); }
  bool has_changes(const SpoolWriter::State& writer_state) const;
  /// The spool must be synchronized. Throws Error, or NoSpaceError.
  void commit(const SpoolWriter::State& writer_state);

  const Records& get_records() const { return records_; }
  const FileRecord& get_record(uint64_t id) const { return records_.at(id); }
  /// Returns its id.
  uint64_t add_record(FileRecord record);
  /// The caller must change the record before the next commit, and its `seen` only with set_seen.
  FileRecord& edit_record(uint64_t id);
  void set_seen(uint64_t id, const Fingerprint& seen);
  void remove_record(uint64_t id);
  /// The records whose `seen` starts with the same packet.
  std::vector<const FileRecord*> find_records(uint64_t key) const;

  Header header;

 private:
  void apply_commit(ByteView payload);
  /// Replaces the record `id`, or removes it, and updates the indexes.
  void set_record(uint64_t id, std::optional<FileRecord> record);
  Bytes encode_header(const SpoolWriter::State& writer_state) const;
  Bytes encode_commit(const auto& ids) const;
  void compact();

  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t file_bytes_ = 0;
  uint64_t compacted_bytes_ = 0;
  Bytes committed_header_;
  Records records_;
  uint64_t next_id_ = 1;
  std::set<std::pair<uint64_t, uint64_t>> ids_by_key_;
  std::set<uint64_t> settled_ids_;
  std::set<uint64_t> changed_ids_;
};

}  // namespace eagerpipe
