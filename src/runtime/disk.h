#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <system_error>
#include <vector>

#include "base/time.h"
#include "eagerpipe/bytes.h"

namespace eagerpipe {

class EpollLoop;

using FileId = uint32_t;

struct DiskRead {
  FileId file = 0;
  uint64_t offset = 0;
  MutableByteView destination;
  /// Reads the device even if the page cache has the bytes, which are durable.
  bool bypasses_cache = false;
  /// Set by the disk. With `bypasses_cache`, it is ENOENT if the file has been unlinked or replaced.
  std::error_code error;
};

/// The pages of a range that cannot be read.
struct ReadFailure {
  std::error_code error;
  uint64_t byte_count = 0;
  /// The file offset after the last of them.
  uint64_t end_offset = 0;
};

struct FileContent {
  /// The unreadable ones are zero. Empty if the file cannot be opened.
  Bytes bytes;
  ReadFailure failure;
};

/// Fault injection.
struct DiskFaults {
  /// Added to each write.
  Duration write_delay{};
  /// Writes fail with ENOSPC.
  bool is_full = false;
};

/// One shard's numbered files, real or simulated. It is used on that shard's thread only.
///
/// Handlers are called from the event loop, never from inside a method. The arguments of an operation stay valid until
/// its handler runs or cancel_operations returns.
class Disk {
 public:
  virtual ~Disk() = default;

  /// A write bypasses the page cache if its offset, and each buffer's address and size, are multiples of this.
  virtual size_t get_block_bytes() const { return 1; }
  /// Returns the file system's free space, or 0 if that is not known.
  virtual uint64_t get_free_bytes() const { return 0; }

  // These block, so they are for start-up only. They throw Error.

  /// In increasing order, including those with a damaged inode. What the files contain is durable when this returns.
  virtual std::vector<FileId> list_files() = 0;
  virtual uint64_t get_file_size(FileId file) = 0;
  /// Returns up to `max_size` bytes from `offset` on.
  virtual FileContent load_range(FileId file, uint64_t offset, size_t max_size) = 0;
  FileContent load_file(FileId file, size_t max_size) { return load_range(file, 0, max_size); }
  /// Starts reading a range that load_range will ask for.
  virtual void prefetch_range(FileId /*file*/, uint64_t /*offset*/, size_t /*size*/) {}
  /// Creates `file` with `size` zero bytes, all written.
  virtual void create_file(FileId file, size_t size) = 0;
  /// The removal is durable when this returns.
  virtual void remove_file(FileId file) = 0;

  /// Removes `file`, which is never used again, without blocking. After a failure or a crash it may remain.
  virtual void start_removal(FileId file) { remove_file(file); }
  /// Whether a file of start_removal may still exist.
  virtual bool has_pending_removals() const { return false; }
  /// Lets the caller rename `file`. No write is outstanding, and a later one opens the file that has the name then.
  virtual void close_file(FileId /*file*/) {}
  /// Writes `buffers`, creating the file if need be, and makes them durable. One write is outstanding at most. It fails
  /// with ENOENT if the file has been unlinked or replaced, except that `offset` 0 creates an unlinked file again.
  virtual void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
                     std::function<void(std::error_code)> handler) = 0;
  /// Bytes that cannot be read, or are beyond the file's end, are zero. One batch is outstanding at most.
  virtual void read(std::span<DiskRead> reads, std::function<void()> handler) = 0;
  /// Increases with each read of the outstanding batch that completes, which tells a long batch from a blocked one.
  virtual uint64_t get_read_progress() const { return 0; }
  /// Waits until no operation uses its arguments, and drops the handlers.
  virtual void cancel_operations() = 0;

  virtual void set_faults(const DiskFaults& faults) = 0;
};

enum class WriteMethod : uint8_t {
  /// kDirect, except that tmpfs is written inline.
  kAutomatic,
  /// O_DIRECT through io_uring, as far as the kernel and the file system have them.
  kDirect,
  /// Through the page cache, on a worker thread.
  kBuffered,
};

/// The name of `file` within the directory of open_file_disk.
std::string format_file_name(FileId file);

/// Creates `directory` if need be, or throws Error. `loop` outlives the disk.
std::unique_ptr<Disk> open_file_disk(EpollLoop& loop, const std::filesystem::path& directory,
                                     WriteMethod method = WriteMethod::kAutomatic);

}  // namespace eagerpipe
