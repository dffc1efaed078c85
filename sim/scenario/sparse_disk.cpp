#include "sim/scenario/sparse_disk.h"

#include <algorithm>
#include <cstring>

namespace eagerpipe::sim {

void SparseDisk::write(FileId file, uint64_t offset, std::span<const ByteView> buffers,
                       std::function<void(std::error_code)> handler) {
  const uint64_t first_offset = offset;
  for (const ByteView buffer : buffers) {
    store_bytes(files_[file], offset, buffer);
    offset += buffer.size();
  }
  process_.charge_transfer(offset - first_offset);
  Duration transfer_duration{};
  if (device_ != nullptr && device_->bytes_per_s > 0) {
    const TimePoint now = process_.get_time();
    device_->transfer_end_time = std::max(device_->transfer_end_time, now) +
                                 from_seconds(static_cast<double>(offset - first_offset) / device_->bytes_per_s);
    transfer_duration = device_->transfer_end_time - now;
  }
  start_write(file, 0, {}, transfer_duration, std::move(handler));
}

void SparseDisk::read(std::span<DiskRead> reads, std::function<void()> handler) {
  SimulatedDisk::read({}, [this, reads, handler = std::move(handler)] {
    for (const DiskRead& read : reads) {
      load_bytes(files_[read.file], read.offset, read.destination);
    }
    handler();
  });
}

void SparseDisk::store_bytes(File& file, uint64_t offset, ByteView bytes) {
  static constexpr Line kZeroLine{};
  const uint64_t end_offset = offset + bytes.size();
  const uint64_t first_whole_offset = (offset + kLineBytes - 1) / kLineBytes * kLineBytes;
  const uint64_t end_whole_offset = std::max(first_whole_offset, end_offset / kLineBytes * kLineBytes);
  auto position = file.erase(file.lower_bound(first_whole_offset), file.lower_bound(end_whole_offset));
  for (uint64_t line_offset = first_whole_offset; line_offset < end_whole_offset; line_offset += kLineBytes) {
    if (const uint8_t* line = &bytes[line_offset - offset]; std::memcmp(line, kZeroLine.data(), kLineBytes) != 0) {
      position = file.try_emplace(position, line_offset);
      std::copy_n(line, kLineBytes, (position++)->second.data());
    }
  }
  const auto store_part = [&](uint64_t begin, uint64_t end) {
    if (begin < end) {
      std::copy_n(&bytes[begin - offset], end - begin, &file[begin - begin % kLineBytes].at(begin % kLineBytes));
    }
  };
  store_part(offset, std::min(first_whole_offset, end_offset));
  store_part(end_whole_offset, end_offset);
}

void SparseDisk::load_bytes(const File& file, uint64_t offset, MutableByteView destination) {
  std::ranges::fill(destination, 0);
  const uint64_t end_offset = offset + destination.size();
  for (auto line = file.lower_bound(offset - offset % kLineBytes); line != file.end() && line->first < end_offset;
       ++line) {
    const uint64_t begin = std::max(line->first, offset);
    std::copy_n(line->second.data() + (begin - line->first), std::min(line->first + kLineBytes, end_offset) - begin,
                destination.data() + (begin - offset));
  }
}

}  // namespace eagerpipe::sim
