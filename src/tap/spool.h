#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>

#include "base/error.h"
#include "base/time.h"
#include "tap/spool_segment.h"

namespace eagerpipe {

/// The file system has no space. The operation can be repeated.
class NoSpaceError : public Error {
 public:
  explicit NoSpaceError(const std::string& message) : Error(ExitCode::kFailure, message) {}
};

/// The stream has ended, so its input's thread must too.
class SpoolClosedError : public std::exception {};

/// As check_file_operation, but it throws NoSpaceError if that is the cause.
void check_spool_operation(bool is_successful, std::string_view action, const std::filesystem::path& path);

[[noreturn]] void throw_ledger_damage(const std::filesystem::path& spool_directory);

/// A bounded queue on disk, between the thread that reads a live input and the event loop that sends it. The writer
/// appends each read as a fragment at once, so a crash loses none, and publishes fragments when a chunk is due. The
/// reader joins published fragments into chunks.
///
/// The file `progress` has the released and the written position, and each fragment has its own. So the packets of any
/// damaged or missing fragments can be counted. One thread may use the writer's methods, one those of ChunkSource, and
/// any get_state and the others. Methods throw Error.
class Spool final : public ChunkSource {
 public:
  struct Settings {
    uint64_t limit_bytes = 0;
    uint32_t chunk_bytes = 0;
  };

  /// The end of the fragments that a FileLedger has committed.
  struct Commit {
    InputPosition position;
    /// The last fragment ends a generation, or there is none.
    bool has_ended = true;

    template <class Archive>
    void serialize(Archive& archive) {
      bool unused = false;
      archive(position, unused, has_ended);
    }
  };

  /// Recovers the fragments in `directory`, which the caller has locked. With `commit`, later ones are discarded.
  Spool(std::filesystem::path directory, Settings settings, const std::optional<Commit>& commit);

  /// The process that wrote the recovered fragments did not end its input.
  bool was_interrupted() const { return was_interrupted_; }
  /// Its progress file is damaged too, so nothing tells how many fragments the last segment has lost.
  bool has_unknown_end() const { return has_unknown_end_; }

  // The writer's methods.

  /// `notify` is called when there is more to read, or the spool is full.
  void start_writing(std::function<void()> notify);
  /// `header` needs no magic, sizes or checksums. The limit does not apply. Throws NoSpaceError.
  void append(FragmentHeader header, ByteView preamble, ByteView bytes);
  /// Records whether the writer holds the start of a packet, which a crash would lose.
  void set_partial_packet(bool has_partial_packet);
  void publish();
  /// The fragments from `index` on did not exist when the tap started.
  void set_new_index(uint64_t index);
  void finish_writing();
  /// Whether `size` more bytes stay within the limit. They always fit if all is released.
  bool has_space(uint64_t size) const;
  /// Waits until something is released. The spool is full meanwhile, by its limit or else by its file system.
  void wait_for_release(Duration timeout, bool is_file_system_full = false);

  /// Makes the positions durable, and with `includes_fragments` the fragments.
  void synchronize(bool includes_fragments = true);
  /// To be called periodically: synchronizes the positions, and the fragments if some have outlasted a period.
  void synchronize_backlog();
  /// Ends the notifications, and makes append and wait_for_release throw.
  void close();
  const std::filesystem::path& get_directory() const { return directory_; }
  const Settings& get_settings() const { return settings_; }

  std::optional<InputChunk> read_chunk() override { return read_next(true); }
  std::optional<InputChunk> read_fragment() override { return read_next(false); }
  void rewind() override { seek(get_state().released); }
  void seek(const InputPosition& position) override;
  void release(const InputPosition& position) override;
  void record_acceptance(const Acceptance& acceptance) override;
  SourceState get_state() const override;
  void remove_files() override;

 private:
  /// The cluster has accepted packets that it got from this spool.
  static constexpr uint8_t kAcceptedFlag = 2;

  /// Its layout is stored data.
  struct Progress {
    InputPosition released;
    /// It is stored before the fragment that ends here; with a ledger, after its commit.
    InputPosition written;
    /// Identifies the kernel's boot, because all that was written survives a crash within one.
    uint32_t boot_hash = 0;
    /// kAcceptedFlag or 0. Version 0.2.0 stored 0 or 1.
    uint8_t flags = 0;
    uint8_t has_ended = 0;
    uint8_t has_partial_packet = 0;
    uint8_t format_version = 2;
    uint32_t reserved = 0;
    uint32_t crc = 0;
    /// The file of an earlier release ends before these.
    Acceptance acceptance;
    uint64_t acceptance_crc = 0;
  };

  /// Throws SpoolClosedError.
  std::unique_lock<std::mutex> lock_for_writing();
  bool load_progress();
  /// Needs the mutex.
  bool save_progress();
  void recover_segments();
  void recover_end(bool has_progress);
  /// Makes the fragment that follows `intact_end` a gap.
  void cancel_last_append(const InputPosition& intact_end);
  void start_segment(uint64_t first_index);
  /// Needs the mutex. Returns the files that the caller must delete.
  std::vector<std::filesystem::path> take_released_segments();

  /// The next intact header with an index from `min_index` on and below `end_index`.
  std::optional<FragmentHeader> find_header(uint64_t min_index, uint64_t end_index);
  std::optional<InputChunk> read_next(bool is_whole_chunk);
  /// Extends the empty `chunk` by fragments before `end`, or makes it a gap. `is_end_last` says that `end` ends the
  /// input.
  void read_fragments(InputChunk& chunk, const InputPosition& end, bool is_end_last, bool is_whole_chunk);

  const std::filesystem::path directory_;
  const Settings settings_;
  const bool has_ledger_;
  FileDescriptor progress_file_;
  bool was_interrupted_ = false;
  bool has_unknown_end_ = false;
  bool was_accepted_ = false;
  bool is_released_position_guessed_ = false;
  /// Set if a gap for an unknown number of packets follows recovered fragments that are missing: the end of those.
  std::optional<InputPosition> known_end_;

  mutable std::mutex mutex_;
  std::condition_variable space_released_;
  std::function<void()> notify_ = [] {};
  bool is_writing_ = false;
  bool is_closed_ = false;
  bool is_writer_waiting_ = false;
  /// The cause of the writer's last wait.
  bool is_file_system_full_ = false;
  Progress progress_;
  std::deque<SpoolSegment> segments_;
  uint64_t used_bytes_ = 0;
  InputPosition appended_;
  bool has_appended_last_ = false;
  InputPosition published_;
  uint64_t new_index_ = UINT64_MAX;
  /// The last segment, while the writer appends to it.
  FileDescriptor write_file_;
  bool is_progress_dirty_ = false;
  uint64_t synchronized_index_ = 0;
  uint64_t previous_period_index_ = 0;
  bool are_parents_synchronized_ = false;

  // The reader's state. It changes the two positions only with the mutex.
  InputPosition read_position_;
  std::optional<SegmentReader> reader_;
  /// A sender has had the fragments below this index.
  uint64_t sent_index_ = 0;
};

}  // namespace eagerpipe
