#pragma once

#include <array>

#include <absl/container/btree_map.h>

#include "sim/runtime/simulated_disk.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe::sim {

/// The throughput that the disks of one node's shards share.
struct DiskDevice {
  /// 0 is unlimited.
  double bytes_per_s = 0;
  TimePoint transfer_end_time;
};

/// A simulated disk that stores only the 64-byte lines that are not zero, so that logs of sparse payloads take about a
/// fiftieth of their size. Its contents end with the process: `image` stays empty.
class SparseDisk final : public SimulatedDisk {
 public:
  SparseDisk(SimulatedProcess& process, DiskImage& image, Duration write_latency = 500us, DiskDevice* device = nullptr)
      : SimulatedDisk(process, image, write_latency), process_(process), device_(device) {}

  std::vector<FileId> list_files() override { return {}; }
  void write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
             std::function<void(std::error_code)> handler) override;
  void read(std::span<DiskRead> reads, std::function<void()> handler) override;

 private:
  static constexpr size_t kLineBytes = 64;
  using Line = std::array<uint8_t, kLineBytes>;
  /// By the line's offset.
  using File = absl::btree_map<uint64_t, Line>;

  static void store_bytes(File& file, uint64_t offset, ByteView bytes);
  static void load_bytes(const File& file, uint64_t offset, MutableByteView destination);

  SimulatedProcess& process_;
  DiskDevice* device_;
  std::map<FileId, File> files_;
};

}  // namespace eagerpipe::sim
