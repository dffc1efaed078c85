#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "eagerpipe/bytes.h"

namespace eagerpipe {

class EventLoop;

/// The archive's directory within that of its shard's log, so that a rename stays within one file system.
inline constexpr std::string_view kArchivePrefix = "archive/";

struct ArchiveFileStatus {
  std::string name;
  uint64_t size = 0;
  /// Of the last write, in seconds since 1970.
  int64_t time_s = 0;
};

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct FileRead {
  uint64_t offset = 0;
  MutableByteView destination;
};

/// The files of one shard's log and archive, real or simulated. Names are relative to the log's directory. Methods
/// block, are thread-safe, and throw Error. A change is durable when its method returns.
class ArchiveFiles {
 public:
  virtual ~ArchiveFiles() = default;

  /// The files that start with kArchivePrefix.
  virtual std::vector<ArchiveFileStatus> list_files() = 0;
  virtual ArchiveFileStatus get_status(const std::string& name) = 0;
  virtual uint64_t get_free_bytes() = 0;
  /// Fills each destination, or throws. The ranges are in increasing order.
  virtual void read(const std::string& name, std::span<const FileRead> reads) = 0;
  /// Creates the file if need be.
  virtual void write(const std::string& name, uint64_t offset, ByteView bytes) = 0;
  /// Overwrites ranges of the file with zeros, and keeps its time.
  virtual void zero_ranges(const std::string& name, std::span<const FileRange> ranges) = 0;
  virtual void rename(const std::string& old_name, const std::string& new_name) = 0;
  /// The file need not exist.
  virtual void remove(const std::string& name) = 0;

  Bytes read_range(const std::string& name, uint64_t offset, size_t size) {
    Bytes bytes(size);
    read(name, std::array{FileRead{offset, bytes}});
    return bytes;
  }
};

/// Runs blocking jobs away from a shard's thread. Destroying it waits for the running jobs, and drops the others.
class JobQueue {
 public:
  virtual ~JobQueue() = default;
  /// Jobs start in the order of the calls, and do not throw. `on_done` then runs on the loop.
  virtual void submit_job(std::function<void()> job, std::function<void()> on_done) = 0;
};

/// What an archive runs on.
struct ArchiveEnvironment {
  std::unique_ptr<ArchiveFiles> files;
  /// It runs one job at a time.
  std::unique_ptr<JobQueue> write_queue;
  std::unique_ptr<JobQueue> read_queue;
};

/// Creates the archive's directory within `log_directory`, or throws Error.
ArchiveEnvironment open_archive_directory(EventLoop& loop, const std::filesystem::path& log_directory);

}  // namespace eagerpipe
