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
  /// Each sector of the write in progress keeps its old or its new bytes. Call it once the process has stopped.
  void lose_power(uint64_t seed);
  /// Inverts `count` random bytes, which may be unused ones.
  void corrupt(uint64_t seed, size_t count);
  uint64_t get_total_bytes() const;

  std::map<FileId, Bytes> files;

 private:
  friend class SimulatedDisk;

  struct UnsyncedWrite {
    FileId file = 0;
    size_t offset = 0;
    Bytes old_bytes;
  };

  std::optional<UnsyncedWrite> unsynced_write_;
};

/// One process's access to a DiskImage, which outlives it. An operation takes between half and twice its latency.
class SimulatedDisk : public Disk {
 public:
  SimulatedDisk(EventLoop& loop, DiskImage& image, Duration write_latency = 500us, Duration read_latency = 50us);

  std::vector<FileId> list_files() override;
  uint64_t get_file_size(FileId file) override { return image_.files.at(file).size(); }
  Bytes load_file(FileId file, size_t max_size) override;
  void create_file(FileId file, size_t size) override { image_.files[file].assign(size, 0); }
  void remove_file(FileId file) override { image_.files.erase(file); }

  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override;
  void read(std::span<const DiskRead> reads, std::function<void()> handler) override;
  void cancel_operations() override;
  void set_faults(const DiskFaults& faults) override { faults_ = faults; }

 private:
  Duration draw_duration(Duration latency);
  void complete_write();
  void complete_read();

  EventLoop& loop_;
  DiskImage& image_;
  const Duration write_latency_;
  const Duration read_latency_;
  DiskFaults faults_;
  std::error_code write_error_;
  std::function<void(std::error_code)> write_handler_;
  std::span<const DiskRead> reads_;
  std::function<void()> read_handler_;
  Timer write_timer_;
  Timer read_timer_;
};

}  // namespace eagerpipe
