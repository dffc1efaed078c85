#include "sim/runtime/simulated_disk.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/object_bytes.h"
#include "runtime/random_delay.h"

namespace eagerpipe {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr size_t kPageBytes = 4096;

}  // namespace

void DiskImage::lose_power(uint64_t seed) {
  if (const auto write = std::exchange(unsynced_write_, std::nullopt)) {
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
  drop_page_cache();
}

void DiskImage::drop_page_cache() {
  for (const auto& [position, page] : std::exchange(lost_pages_, {})) {
    std::ranges::copy(page, &files.at(position.first)[position.second]);
  }
}

ReadFailure DiskImage::apply_read_errors(FileId file, uint64_t offset, MutableByteView bytes) const {
  ReadFailure failure;
  while (is_page_unreadable && !bytes.empty()) {
    const size_t size = std::min(bytes.size(), kPageBytes - offset % kPageBytes);
    if (is_page_unreadable(file, offset - offset % kPageBytes)) {
      std::ranges::fill(bytes.first(size), 0);
      failure = {std::make_error_code(std::errc::io_error), failure.byte_count + size, offset + size};
    }
    bytes = bytes.subspan(size);
    offset += size;
  }
  return failure;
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

void DiskImage::corrupt_cold_data(uint64_t seed, size_t count) {
  std::mt19937_64 random(seed);
  for (size_t i = 0; i < count && last_synced_write_ && !files.empty(); ++i) {
    auto& [file, bytes] = *std::next(files.begin(), static_cast<ptrdiff_t>(random() % files.size()));
    size_t cold_bytes = file == last_synced_write_->first ? last_synced_write_->second : bytes.size();
    if (unsynced_write_ && unsynced_write_->file == file) {
      cold_bytes = std::min(cold_bytes, unsynced_write_->offset);
    }
    if (cold_bytes > 0) {
      bytes.at(random() % cold_bytes) ^= 1U << random() % 8;
    }
  }
}

Bytes DiskImage::read_durable_bytes(FileId file, size_t max_size) const {
  const Bytes& cached_bytes = files.at(file);
  Bytes bytes(cached_bytes.data(), cached_bytes.data() + std::min(max_size, cached_bytes.size()));
  for (const auto& [position, page] : lost_pages_) {
    if (position.first == file && position.second < bytes.size()) {
      std::copy_n(page.begin(), std::min(page.size(), bytes.size() - position.second), &bytes[position.second]);
    }
  }
  return bytes;
}

void DiskImage::begin_write(FileId file, size_t offset, std::span<const ByteView> buffers) {
  size_t size = 0;
  for (const ByteView buffer : buffers) {
    size += buffer.size();
  }
  Bytes& bytes = files[file];
  bytes.resize(std::max(bytes.size(), offset + size));
  uint8_t* destination = bytes.data() + offset;
  unsynced_write_ = {file, offset, Bytes(destination, destination + size)};
  for (const ByteView buffer : buffers) {
    destination = std::copy_n(buffer.data(), buffer.size(), destination);
  }
}

void DiskImage::end_write(bool is_synced) {
  const auto write = std::exchange(unsynced_write_, std::nullopt);
  if (!write) {
    return;
  }
  const size_t first_page_offset = write->offset / kPageBytes * kPageBytes;
  const size_t end_offset = write->offset + write->old_bytes.size();
  if (is_synced) {
    lost_pages_.erase(lost_pages_.lower_bound({write->file, first_page_offset}),
                      lost_pages_.lower_bound({write->file, end_offset}));
    last_synced_write_.emplace(write->file, write->offset);
    return;
  }
  Bytes old_file = files.at(write->file);
  std::ranges::copy(write->old_bytes, &old_file[write->offset]);
  for (size_t offset = first_page_offset; offset < end_offset; offset += kPageBytes) {
    const ByteView page = ByteView(old_file).subspan(offset, std::min(kPageBytes, old_file.size() - offset));
    lost_pages_.try_emplace({write->file, offset}, page.begin(), page.end());
  }
}

void DiskImage::remove_file(FileId file) {
  files.erase(file);
  std::erase_if(lost_pages_, [file](const auto& entry) { return entry.first.first == file; });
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
  // The real disk syncs each file, writes the newest again, and then evicts all from the page cache.
  image_.end_write(!image_.are_syncs_failing);
  if (!image_.are_syncs_failing) {
    image_.lost_pages_.clear();
  }
  image_.drop_page_cache();
  std::vector<FileId> files;
  files.reserve(image_.files.size());
  for (const auto& [file, bytes] : image_.files) {
    files.push_back(file);
  }
  return files;
}

FileContent SimulatedDisk::load_range(FileId file, uint64_t offset, size_t max_size) {
  ByteView bytes = image_.files.at(file);
  bytes = bytes.subspan(std::min<uint64_t>(offset, bytes.size()));
  FileContent content{{bytes.data(), bytes.data() + std::min(max_size, bytes.size())}};
  content.failure = image_.apply_read_errors(file, offset, content.bytes);
  return content;
}

void SimulatedDisk::create_file(FileId file, size_t size) {
  remove_file(file);
  image_.files[file].resize(size);
}

void SimulatedDisk::write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
                          std::function<void(std::error_code)> handler) {
  start_write(file, offset, buffers, queue_transfer(get_total_size(buffers)), std::move(handler));
}

void SimulatedDisk::start_write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
                                Duration transfer_duration, std::function<void(std::error_code)> handler) {
  EAGERPIPE_CHECK(!write_handler_);
  write_handler_ = std::move(handler);
  write_timer_.start_after(draw_duration(write_latency_) + transfer_duration + faults_.write_delay);
  if (faults_.is_full) {
    write_error_ = std::make_error_code(std::errc::no_space_on_device);
    return;
  }
  write_error_ = image_.are_syncs_failing ? std::make_error_code(std::errc::io_error) : std::error_code{};
  if (image_.before_write) {
    image_.before_write(buffers);
  }
  image_.begin_write(file, offset, buffers);
  if (image_.after_write) {
    image_.after_write(buffers);
  }
}

void SimulatedDisk::read(std::span<DiskRead> reads, std::function<void()> handler) {
  EAGERPIPE_CHECK(!read_handler_);
  reads_ = reads;
  read_handler_ = std::move(handler);
  size_t byte_count = 0;
  for (const DiskRead& read : reads) {
    byte_count += read.destination.size();
  }
  read_timer_.start_after(draw_duration(read_latency_) + queue_transfer(byte_count));
}

Duration SimulatedDisk::queue_transfer(size_t byte_count) {
  if (image_.bytes_per_s == 0) {
    return 0s;
  }
  const std::chrono::duration<double> duration(static_cast<double>(byte_count) / image_.bytes_per_s);
  transfer_end_time_ = std::max(transfer_end_time_, loop_.get_time()) + std::chrono::ceil<Duration>(duration);
  return transfer_end_time_ - loop_.get_time();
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
  image_.end_write(!write_error_);
  std::exchange(write_handler_, nullptr)(write_error_);
}

void SimulatedDisk::complete_read() {
  if (image_.are_reads_blocked) {
    read_timer_.start_after(100ms);
    return;
  }
  for (DiskRead& read : reads_) {
    const Bytes& bytes = image_.files[read.file];
    if (read.offset + read.destination.size() <= bytes.size()) {
      std::copy_n(bytes.data() + read.offset, read.destination.size(), read.destination.data());
    } else {
      std::ranges::fill(read.destination, 0);
    }
    read.error = image_.apply_read_errors(read.file, read.offset, read.destination).error;
  }
  std::exchange(read_handler_, nullptr)();
}

}  // namespace eagerpipe
