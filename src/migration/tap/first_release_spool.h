// What version 0.1.0 of the tap stored for a stream.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "tap/file_cursor.h"
#include "tap/spool.h"

namespace eagerpipe {

/// The chunks of one process, read where they are, so that they need no space for a copy.
class FirstReleaseRun final : public ChunkSource {
 public:
  /// The runs in a stream's `directory`, oldest first.
  static std::vector<std::unique_ptr<FirstReleaseRun>> list_runs(const std::filesystem::path& directory);

  /// The cursor of the last intact chunk that has one.
  std::optional<FileCursor> find_last_cursor();

  std::filesystem::file_time_type get_write_time() const { return last_write_time(segments_.back().path); }

  std::optional<InputChunk> read_chunk() override;
  void rewind() override;
  void release(const InputPosition& position) override;
  SourceState get_state() const override {
    return {.is_exhausted = read_index_ >= end_index_, .is_drained = released_index_ >= end_index_};
  }
  void remove_files() override;

 private:
  /// An index counts bytes from the start of the run's first segment.
  struct Segment {
    std::filesystem::path path;
    uint64_t start_index = 0;
    uint64_t end_index = 0;
  };

  struct Record {
    InputChunk chunk;
    FileCursor cursor;
  };

  /// Returns nothing unless an intact record starts at `index`.
  std::optional<Record> read_record(uint64_t index);
  InputChunk read_gap();
  /// The bytes from `index` to the end of its segment.
  ByteView load_bytes(uint64_t index);

  std::deque<Segment> segments_;
  uint64_t end_index_ = 0;
  uint64_t released_index_ = 0;
  uint64_t read_index_ = 0;
  /// The end of the last chunk that was read, if reading continues there.
  std::optional<InputPosition> read_position_;
  std::string loaded_content_;
  std::optional<uint64_t> loaded_start_index_;
};

/// Stores the last cursor of the runs in the cursor file, so that it outlasts them, and returns that file's.
std::optional<FileCursor> recover_released_cursor(const std::filesystem::path& directory);
/// After that call has returned a cursor: when version 0.1.0 wrote it.
std::filesystem::file_time_type get_released_cursor_time(const std::filesystem::path& directory);
bool has_released_cursor(const std::filesystem::path& directory);
void remove_released_cursor(const std::filesystem::path& directory);

}  // namespace eagerpipe
