#pragma once

#include <map>
#include <optional>
#include <random>

#include "runtime/disk.h"
#include "runtime/event_loop.h"

namespace eagerpipe {

/// The contents of a simulated disk, which outlive the processes that use them. A copy is an old disk.
class DiskImage {
 public:
  /// Each sector of the write in progress keeps its old or its new bytes, and each page whose sync failed gets its old
  /// bytes. Call it once the process has stopped.
  void lose_power(uint64_t seed);
  /// Inverts `count` random bytes, which may be unused ones.
  void corrupt(uint64_t seed, size_t count);
  /// The same while a process runs. It spares the last write, whose damage cannot be told from a torn write.
  void corrupt_cold_data(uint64_t seed, size_t count);
  uint64_t get_total_bytes() const;
  /// Up to `max_size` leading bytes of `file`, without those whose sync failed.
  Bytes read_durable_bytes(FileId file, size_t max_size = SIZE_MAX) const;
  void remove_file(FileId file);

  struct ArchiveFile {
    Bytes bytes;
    int64_t time_s = 0;
  };

  /// By their names for ArchiveFiles.
  std::map<std::string, ArchiveFile> archive_files;
  /// The rename of a freed segment has failed, so the log has reused it and the archive lacks its chunks.
  bool has_lost_segment = false;
  /// What ArchiveFiles reports.
  uint64_t free_bytes = UINT64_MAX;
  /// If set, it precedes each write, rename and removal of the archive.
  std::function<void()> before_archive_change;
  /// As reads return them, which is from the page cache.
  std::map<FileId, Bytes> files;
  /// While set, a write reaches the page cache and then fails with EIO. As in Linux, its pages stay readable and count
  /// as clean, so a later sync succeeds without storing them unless they are written again.
  bool are_syncs_failing = false;
  /// If set, says whether reading the page at that offset of the file fails with EIO.
  std::function<bool(FileId, uint64_t)> is_page_unreadable;
  /// While set, no read of a running process completes.
  bool are_reads_blocked = false;
  /// What reads and writes share; 0 for no limit.
  double bytes_per_s = 0;
  /// If set, these get the writer's own buffers, so that a test can corrupt its memory.
  std::function<void(std::span<const ByteView>)> before_write;
  std::function<void(std::span<const ByteView>)> after_write;

 private:
  friend class SimulatedDisk;

  struct UnsyncedWrite {
    FileId file = 0;
    size_t offset = 0;
    Bytes old_bytes;
  };

  void begin_write(FileId file, size_t offset, std::span<const ByteView> buffers);
  /// Ends the write in progress, if there is one. Unless `is_synced`, its pages become lost pages.
  void end_write(bool is_synced);
  void drop_page_cache();
  /// Zeroes the unreadable pages of `bytes`, which were read at `offset`.
  ReadFailure apply_read_errors(FileId file, uint64_t offset, MutableByteView bytes) const;

  std::optional<UnsyncedWrite> unsynced_write_;
  /// The file and the offset of the last write that was synced.
  std::optional<std::pair<FileId, size_t>> last_synced_write_;
  /// The medium's bytes of each page whose sync failed, by file and page offset.
  std::map<std::pair<FileId, size_t>, Bytes> lost_pages_;
};

/// One process's access to a DiskImage, which outlives it. An operation takes between half and twice its latency.
class SimulatedDisk : public Disk {
 public:
  SimulatedDisk(EventLoop& loop, DiskImage& image, Duration write_latency = 500us, Duration read_latency = 50us);

  /// Small enough for the smallest log to align its writes.
  size_t get_block_bytes() const override { return 512; }
  std::vector<FileId> list_files() override;
  uint64_t get_file_size(FileId file) override { return image_.files.at(file).size(); }
  FileContent load_range(FileId file, uint64_t offset, size_t max_size) override;
  void create_file(FileId file, size_t size) override;
  void remove_file(FileId file) override { image_.remove_file(file); }

  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override;
  void read(std::span<DiskRead> reads, std::function<void()> handler) override;
  void cancel_operations() override;
  void set_faults(const DiskFaults& faults) override { faults_ = faults; }

 protected:
  /// As `write`, but it takes `transfer_duration` longer.
  void start_write(FileId file, uint64_t offset, std::span<const ByteView> buffers, Duration transfer_duration,
                   std::function<void(std::error_code)> handler);

 private:
  Duration draw_duration(Duration latency);
  /// Returns when the device will have transferred `byte_count` further bytes, counted from now.
  Duration queue_transfer(size_t byte_count);
  void complete_write();
  void complete_read();

  EventLoop& loop_;
  DiskImage& image_;
  const Duration write_latency_;
  const Duration read_latency_;
  DiskFaults faults_;
  TimePoint transfer_end_time_;
  std::error_code write_error_;
  std::function<void(std::error_code)> write_handler_;
  std::span<DiskRead> reads_;
  std::function<void()> read_handler_;
  Timer write_timer_;
  Timer read_timer_;
};

}  // namespace eagerpipe
