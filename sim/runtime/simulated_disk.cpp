#include "sim/runtime/simulated_disk.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr size_t kSectorBytes = 512;

}  // namespace

void DiskImage::lose_power(uint64_t seed) {
  const auto write = std::exchange(unsynced_write_, std::nullopt);
  if (!write) {
    return;
  }
  std::mt19937_64 random(seed);
  constexpr uint64_t kLossPercentages[] = {0, 1, 50, 100};
  const uint64_t loss_percent = kLossPercentages[random() % std::size(kLossPercentages)];
  const size_t end = write->offset + write->old_bytes.size();
  for (size_t offset = write->offset; offset < end;) {
    const size_t size = std::min(end - offset, kSectorBytes - offset % kSectorBytes);
    if (random() % 100 < loss_percent) {
      std::copy_n(&write->old_bytes[offset - write->offset], size, &files.at(write->file)[offset]);
    }
    offset += size;
  }
}

void DiskImage::corrupt(uint64_t seed, size_t count) {
  std::mt19937_64 random(seed);
  for (size_t i = 0; i < count && !files.empty(); ++i) {
    Bytes& bytes = std::next(files.begin(), static_cast<ptrdiff_t>(random() % files.size()))->second;
    if (!bytes.empty()) {
      bytes[random() % bytes.size()] ^= 0xff;
    }
  }
}

uint64_t DiskImage::get_total_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [file, bytes] : files) {
    total_bytes += bytes.size();
  }
  return total_bytes;
}

SimulatedDisk::SimulatedDisk(EventLoop& loop, DiskImage& image, Duration write_latency, Duration read_latency)
    : loop_(loop),
      image_(image),
      write_latency_(write_latency),
      read_latency_(read_latency),
      write_timer_(loop, [this] { complete_write(); }),
      read_timer_(loop, [this] { complete_read(); }) {}

std::vector<FileId> SimulatedDisk::list_files() {
  image_.unsynced_write_.reset();
  std::vector<FileId> files;
  files.reserve(image_.files.size());
  for (const auto& [file, bytes] : image_.files) {
    files.push_back(file);
  }
  return files;
}

Bytes SimulatedDisk::load_file(FileId file, size_t max_size) {
  const Bytes& bytes = image_.files.at(file);
  return {bytes.data(), bytes.data() + std::min(max_size, bytes.size())};
}

void SimulatedDisk::write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
                          std::function<void(std::error_code)> handler) {
  EAGERPIPE_CHECK(!write_handler_);
  write_handler_ = std::move(handler);
  write_timer_.start_after(draw_duration(write_latency_) + faults_.write_delay);
  write_error_ = faults_.is_full ? std::make_error_code(std::errc::no_space_on_device) : std::error_code{};
  if (write_error_) {
    return;
  }
  size_t size = 0;
  for (const ByteView buffer : buffers) {
    size += buffer.size();
  }
  Bytes& bytes = image_.files[file];
  bytes.resize(std::max<size_t>(bytes.size(), offset + size));
  uint8_t* destination = bytes.data() + offset;
  image_.unsynced_write_ = {file, offset, Bytes(destination, destination + size)};
  for (const ByteView buffer : buffers) {
    destination = std::copy_n(buffer.data(), buffer.size(), destination);
  }
}

void SimulatedDisk::read(std::span<const DiskRead> reads, std::function<void()> handler) {
  EAGERPIPE_CHECK(!read_handler_);
  reads_ = reads;
  read_handler_ = std::move(handler);
  read_timer_.start_after(draw_duration(read_latency_));
}

void SimulatedDisk::cancel_operations() {
  write_timer_.cancel();
  read_timer_.cancel();
  write_handler_ = nullptr;
  read_handler_ = nullptr;
}

Duration SimulatedDisk::draw_duration(Duration latency) {
  return draw_delay(loop_, latency / 2, latency * 2);
}

void SimulatedDisk::complete_write() {
  image_.unsynced_write_.reset();
  std::exchange(write_handler_, nullptr)(write_error_);
}

void SimulatedDisk::complete_read() {
  for (const DiskRead& read : reads_) {
    const Bytes& bytes = image_.files[read.file];
    if (read.offset + read.destination.size() <= bytes.size()) {
      std::copy_n(bytes.data() + read.offset, read.destination.size(), read.destination.data());
    } else {
      std::ranges::fill(read.destination, 0);
    }
  }
  std::exchange(read_handler_, nullptr)();
}

}  // namespace eagerpipe
