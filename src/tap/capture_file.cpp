#include "tap/capture_file.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include <fmt/core.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

constexpr size_t kWindowBytes = 4096;

}  // namespace

CaptureFile::CaptureFile(const std::string& name, FileDescriptor descriptor, size_t read_bytes,
                         uint32_t max_block_bytes)
    : name_(fmt::format("{:?}", name)),
      descriptor_(std::move(descriptor)),
      read_bytes_(read_bytes),
      reader_(name_, [this](MutableByteView destination) { return read_raw(destination); }),
      cutter_(max_block_bytes) {}

size_t CaptureFile::read_raw(MutableByteView destination) {
  const size_t max_size = std::min<uint64_t>(destination.size(), size_limit_ - std::min(size_limit_, raw_offset_));
  if (max_size == 0) {
    return 0;
  }
  const ssize_t size = ::pread(descriptor_.get(), destination.data(), max_size, raw_offset_);
  if (size < 0) {
    throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
  }
  const ByteView bytes = destination.first(size);
  append_bytes(raw_head_, bytes.first(std::min(bytes.size(), kWindowBytes - raw_head_.size())));
  // The check follows the read, so the bytes cannot be of a later content.
  is_overwritten_ |= bytes.size() < max_size;
  if (check_overwritten()) {
    return 0;
  }
  append_bytes(raw_tail_, bytes.last(std::min(bytes.size(), kWindowBytes)));
  raw_tail_.erase(raw_tail_.begin(),
                  raw_tail_.end() - static_cast<ptrdiff_t>(std::min(raw_tail_.size(), kWindowBytes)));
  raw_offset_ += bytes.size();
  return bytes.size();
}

bool CaptureFile::has_bytes(uint64_t offset, ByteView bytes) const {
  std::array<uint8_t, kWindowBytes> window;
  return ::pread(descriptor_.get(), window.data(), bytes.size(), offset) == static_cast<ssize_t>(bytes.size()) &&
         std::equal(bytes.begin(), bytes.end(), window.begin());
}

bool CaptureFile::check_overwritten() {
  return is_overwritten_ =
             is_overwritten_ || !has_bytes(0, raw_head_) || !has_bytes(raw_offset_ - raw_tail_.size(), raw_tail_);
}

ByteView CaptureFile::peek_block(uint64_t size) {
  size_limit_ = size;
  while (block_.empty() && !scanner_.has_damage()) {
    if (const auto part = cutter_.take_part()) {
      block_ = part->bytes;
      continue;
    }
    size_t read_size = 0;
    try {
      read_size = read_error_.empty() && !is_overwritten_ ? reader_.read(cutter_.get_space(read_bytes_)) : 0;
    } catch (const Error& error) {
      read_error_ = error.what();
    }
    if (read_size == 0) {
      cutter_.release_memory();
      break;
    }
    cutter_.commit(read_size);
  }
  return block_;
}

void CaptureFile::pass_bytes(size_t size, const std::function<size_t(CaptureScanner&, ByteView)>& scan) {
  const size_t valid_bytes = scan(scanner_, block_.first(size));
  fingerprint_.extend(block_.first(valid_bytes), scanner_.get_packet_count(), scanner_.get_first_packet_end());
  block_ = valid_bytes < size ? ByteView() : block_.subspan(size);
}

void CaptureFile::pass_bytes(size_t size) {
  pass_bytes(size, &CaptureScanner::scan);
}

bool CaptureFile::is_truncated() const {
  return read_error_.empty() && !scanner_.has_damage() &&
         (cutter_.get_buffered_bytes() > 0 || reader_.is_inside_frame() || fingerprint_.offset == 0);
}

std::string CaptureFile::describe_damage() const {
  if (!read_error_.empty()) {
    return read_error_;
  }
  if (scanner_.has_damage()) {
    return fmt::format("{}: {}", name_, scanner_.describe_damage());
  }
  if (!is_truncated()) {
    return {};
  }
  return fingerprint_.offset == 0
             ? fmt::format("{}: not a pcap or pcapng capture: it has only {} bytes", name_, raw_offset_)
             : fmt::format("{}: truncated capture: it ends inside the record at offset {}", name_, fingerprint_.offset);
}

}  // namespace eagerpipe
