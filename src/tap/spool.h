#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>

#include "base/file_descriptor.h"
#include "tap/chunk_source.h"

namespace eagerpipe {

/// How far a directory of capture files has been read. Files are ordered by modification time and then by name.
struct FileCursor {
  int64_t modification_time_ns = 0;
  /// Empty if the input is no such directory.
  std::string name;
  /// In the decompressed content; kWholeFile after its end.
  uint64_t offset = 0;

  static constexpr uint64_t kWholeFile = UINT64_MAX;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(modification_time_ns, name, offset);
  }
};

/// A bounded queue of chunks on disk, between the thread that reads a live input and the event loop that sends it. It
/// survives the process: chunks are written before they are visible, but are not synchronized to the device.
///
/// The chunks of one process form a run. As a ChunkSource, the spool is its oldest run, so a tap first sends what
/// earlier processes left. Every method is thread-safe.
class Spool final : public ChunkSource {
 public:
  /// Where the writer starts.
  struct Start {
    uint64_t offset = 0;
    uint64_t checksum = 0;
    FileCursor cursor;
  };

  /// Locks `directory` and recovers its chunks. With `is_resumable`, the writer starts at the last stored cursor, and
  /// continues that run if it has no last chunk. `notify` is called when there is more to read or the spool is full.
  /// Throws Error.
  Spool(std::filesystem::path directory, uint64_t limit_bytes, bool is_resumable, std::function<void()> notify);

  const Start& get_start() const { return start_; }
  /// Waits until the chunk fits. `cursor` is stored atomically with it. Throws Error.
  void append(const InputChunk& chunk, const FileCursor& cursor);
  /// Ends the notifications, and makes append throw.
  void close();

  /// Deletes the oldest run. Returns whether another follows.
  bool remove_run();

  std::optional<InputChunk> read_chunk() override;
  void rewind() override;
  void release(uint64_t chunk_id) override;
  bool is_recovered() const override;
  bool is_exhausted() const override;
  bool is_full() const override;

 private:
  /// A position in the spool, such as a chunk's id, which is its end, counts bytes from the first recovered segment.
  struct Segment {
    uint64_t run = 0;
    uint64_t number = 0;
    uint64_t start = 0;
    uint64_t end = 0;
  };

  std::filesystem::path get_path(const Segment& segment) const;
  void recover_segments();
  void recover_tail(bool is_resumable);
  /// The segment of the oldest run that holds read_position_, or null.
  const Segment* find_read_segment() const;
  void remove_oldest_segment();

  const std::filesystem::path directory_;
  const uint64_t limit_bytes_;
  FileDescriptor lock_;
  Start start_;

  mutable std::mutex mutex_;
  std::condition_variable space_released_;
  /// Empty once closed.
  std::function<void()> notify_;
  std::deque<Segment> segments_;
  uint64_t read_run_ = 0;
  uint64_t write_run_ = 0;
  /// Runs below this have chunks of an earlier process.
  uint64_t first_new_run_ = 0;
  uint64_t next_segment_number_ = 0;
  uint64_t released_position_ = 0;
  uint64_t read_position_ = 0;
  uint64_t write_position_ = 0;
  FileCursor last_cursor_;
  bool is_writer_waiting_ = false;
  /// The last segment, if this process started it. Only the writer uses it.
  FileDescriptor write_file_;
};

}  // namespace eagerpipe
