#include "tap/capture_file.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/error.h"

namespace eagerpipe {

CaptureFile::CaptureFile(const std::string& name, FileDescriptor descriptor, size_t read_bytes,
                         uint32_t max_block_bytes)
    : name_(fmt::format("{:?}", name)),
      descriptor_(std::move(descriptor)),
      content_(name_, descriptor_),
      read_bytes_(read_bytes),
      reader_(
          name_, [this](MutableByteView destination) { return read_raw(destination); }, true),
      max_block_bytes_(max_block_bytes) {}

size_t CaptureFile::read_raw(MutableByteView destination) {
  const size_t size =
      std::min<uint64_t>(destination.size(), size_limit_ - std::min(size_limit_, content_.get_offset()));
  return size == 0 ? 0 : content_.read_bytes(destination.first(size), true);
}

ByteView CaptureFile::peek_block(uint64_t size) {
  size_limit_ = size;
  for (bool is_at_end = false; block_.empty();) {
    block_ = filter_.take_records(max_block_bytes_, is_at_end);
    follows_damage_ = filter_.follows_damage();
    if (block_.empty() && is_at_end) {
      filter_.release_memory();
      break;
    }
    is_at_end = block_.empty() && !read_input();
  }
  return block_;
}

bool CaptureFile::read_input() {
  if (!decompression_error_.empty() || is_overwritten() || filter_.is_stopped()) {
    return false;
  }
  try {
    const size_t size = reader_.read(filter_.get_space(read_bytes_));
    filter_.commit(size);
    return size > 0;
  } catch (const FileReadError&) {
    throw;
  } catch (const Error& error) {
    decompression_error_ = error.what();
    return false;
  }
}

void CaptureFile::pass_bytes(size_t size, const std::function<size_t(CaptureScanner&, ByteView)>& scan) {
  const size_t valid_bytes = scan(scanner_, block_.first(size));
  fingerprint_.extend(block_.first(valid_bytes), scanner_.get_packet_count(), scanner_.get_first_packet_end());
  follows_damage_ = false;
  block_ = valid_bytes < size ? ByteView() : block_.subspan(size);
}

void CaptureFile::pass_bytes(size_t size) {
  pass_bytes(size, &CaptureScanner::scan);
}

bool CaptureFile::is_truncated() const {
  return decompression_error_.empty() && filter_.get_damage().empty() &&
         (filter_.ends_inside_record() || reader_.is_inside_frame() || fingerprint_.offset == 0);
}

bool CaptureFile::has_unreadable_packet() const {
  return !scanner_.get_headers().empty() &&
         (!decompression_error_.empty() || filter_.ends_in_damage() || is_truncated());
}

std::string CaptureFile::describe_damage() const {
  if (!decompression_error_.empty()) {
    return decompression_error_;
  }
  if (!filter_.get_damage().empty()) {
    return fmt::format("{}: {}", name_, filter_.get_damage());
  }
  if (!is_truncated()) {
    return {};
  }
  return fingerprint_.offset == 0
             ? fmt::format("{}: not a pcap or pcapng capture: it has only {} bytes", name_, content_.get_offset())
             : fmt::format("{}: truncated capture: it ends inside the record at offset {}", name_, fingerprint_.offset);
}

}  // namespace eagerpipe
