#include "tap/capture_file.h"

#include <algorithm>
#include <utility>

#include <fcntl.h>
#include <fmt/core.h>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// An empty gzip member ends in the most zeros.
constexpr size_t kMaxTrailerBytes = 9;
/// The high bytes of another member's size field.
constexpr size_t kMaxTrailerZeroCount = 3;
/// Above a block of zstd.
constexpr size_t kMaxFinalOutputBytes = 256U << 10;
/// More consecutive packets from before a capture's first are not just out of order.
constexpr size_t kMaxEarlyPacketCount = 1000;

}  // namespace

CaptureFile::CaptureFile(const std::string& name, FileDescriptor descriptor, size_t read_bytes,
                         uint32_t max_block_bytes)
    : path_(name),
      name_(fmt::format("{:?}", name)),
      descriptor_(std::move(descriptor)),
      content_(name_, descriptor_),
      read_bytes_(read_bytes),
      reader_(
          name_, [this](MutableByteView destination) { return read_raw(destination); }, true),
      max_block_bytes_(max_block_bytes) {}

void CaptureFile::exclude_old_capture(const FileTail& tail, uint64_t size) {
  if (tail.key == 0 || tail.end_offset > size || content_.compute_tail_checksum(tail.end_offset) != tail.checksum) {
    return;
  }
  const bool has_old_packets = content_.compute_tail_checksum(tail.header_end_offset) == tail.header_checksum;
  // The file has grown beyond the old end, and the zeros of a pcapng block's trailing length.
  if (!has_old_packets && tail.end_offset + sizeof(uint32_t) <= size) {
    return;
  }
  CaptureFile file(path_, FileDescriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)), read_bytes_, 1);
  uint64_t last_new_offset = 0;
  size_t early_count = 0;
  for (ByteView record; early_count < kMaxEarlyPacketCount && file.fingerprint_.get_key() != tail.key &&
                        !(record = file.peek_block(size)).empty();) {
    const uint64_t offset = file.fingerprint_.offset;
    const uint64_t packet_count = file.fingerprint_.packet_count;
    file.pass_bytes(record.size());
    if (file.fingerprint_.packet_count > packet_count) {
      const bool is_early = has_old_packets && file.scanner_.get_time_ns() < file.scanner_.get_first_time_ns();
      early_count = is_early ? early_count + 1 : 0;
      last_new_offset = is_early ? last_new_offset : offset;
    }
  }
  // What is left of the old last packet is no record. A writer that has changed what the search had read is not
  // finished either.
  if (file.fingerprint_.get_key() != tail.key &&
      (early_count > 0 || file.filter_.ends_inside_record() || file.is_overwritten())) {
    new_capture_end_ = last_new_offset;
  }
}

std::optional<FileTail> CaptureFile::compute_tail() const {
  if (reader_.is_compressed() || fingerprint_.get_key() == 0 || new_capture_end_) {
    return std::nullopt;
  }
  const uint64_t header_end_offset = filter_.get_last_packet_offset() + ContentReader::kTailChecksumBytes;
  return FileTail{.key = fingerprint_.get_key(),
                  .end_offset = written_end_,
                  .checksum = content_.compute_tail_checksum(written_end_),
                  .header_end_offset = header_end_offset,
                  .header_checksum = content_.compute_tail_checksum(header_end_offset)};
}

size_t CaptureFile::read_raw(MutableByteView destination) {
  const uint64_t offset = content_.get_offset();
  if (offset >= size_limit_) {
    return 0;
  }
  if (offset == zero_end_) {
    const uint64_t max_offset = std::min(size_limit_, offset + RecordFilter::kMaxHoleBytes + 1);
    const std::optional<uint64_t> nonzero_end =
        content_.find_nonzero_end(std::min(offset + destination.size(), max_offset), max_offset);
    written_end_ = nonzero_end.value_or(written_end_);
    zero_end_ = nonzero_end.value_or(max_offset);
  }
  size_t size = std::min<uint64_t>(destination.size(), std::min(zero_end_, size_limit_) - offset);
  if (offset < written_end_) {
    return content_.read_bytes(destination.first(size), true);
  }
  size = reader_.is_compressed() ? std::min(size, std::exchange(permitted_zero_count_, 0)) : size;
  std::ranges::fill(destination.first(size), 0);
  content_.skip_zeros(size);
  return size;
}

bool CaptureFile::is_preallocated() const {
  // A packet's payload may be zeros, so those that end with the file's last record are no preallocation.
  const bool is_payload = !reader_.is_compressed() && !filter_.ends_inside_record() &&
                          zero_end_ - written_end_ <= CaptureFramer::kMaxPlausibleBytes;
  // check_overwritten notices if fewer zeros are filled, provided that they were read.
  return new_capture_end_ || filter_.ends_in_zeros() || has_unwritten_frame_ ||
         (zero_end_ - written_end_ >= ContentReader::kWindowBytes && !is_payload) ||
         (zero_end_ > written_end_ && content_.get_offset() < zero_end_);
}

ByteView CaptureFile::peek_block(uint64_t size) {
  size_limit_ = size;
  if (fingerprint_.offset >= new_capture_end_.value_or(UINT64_MAX)) {
    return {};
  }
  for (bool is_at_end = false; block_.empty();) {
    block_ = filter_.take_records(max_block_bytes_, is_at_end);
    follows_damage_ = filter_.follows_damage();
    if (block_.empty() && is_at_end) {
      filter_.release_memory();
      break;
    }
    is_at_end = block_.empty() && !read_input();
  }
  return block_.first(std::min<uint64_t>(block_.size(), new_capture_end_.value_or(UINT64_MAX) - fingerprint_.offset));
}

bool CaptureFile::read_input() {
  if (!decompression_error_.empty() || has_unwritten_frame_ || is_overwritten() || filter_.is_stopped()) {
    return false;
  }
  try {
    size_t size = reader_.read(filter_.get_space(read_bytes_));
    if (size == 0 && reader_.is_inside_frame() && content_.get_offset() >= written_end_ &&
        content_.get_offset() < zero_end_) {
      size = decompress_final_zeros();
    }
    filter_.commit(size);
    return size > 0;
  } catch (const FileReadError&) {
    throw;
  } catch (const Error& error) {
    decompression_error_ = error.what();
    return false;
  }
}

size_t CaptureFile::decompress_final_zeros() {
  const uint64_t zero_count = zero_end_ - written_end_;
  const uint64_t end_offset = zero_count < ContentReader::kWindowBytes ? zero_end_ : written_end_ + kMaxTrailerBytes;
  const MutableByteView output = filter_.get_space(kMaxFinalOutputBytes);
  size_t size = 0;
  try {
    for (size_t count = 0; count < end_offset - written_end_ && reader_.is_inside_frame() && size < output.size();
         ++count) {
      permitted_zero_count_ = 1;
      for (size_t part = 1; part > 0 && size < output.size(); size += part) {
        part = reader_.read(output.subspan(size));
      }
    }
    has_unwritten_frame_ = reader_.is_inside_frame();
  } catch (const FileReadError&) {
    throw;
  } catch (const Error&) {
    if (size == 0 && zero_count <= kMaxTrailerZeroCount) {
      throw;
    }
    has_unwritten_frame_ = true;
  }
  permitted_zero_count_ = 0;
  return has_unwritten_frame_ ? 0 : size;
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
  if (new_capture_end_) {
    return true;
  }
  return decompression_error_.empty() && filter_.get_damage().empty() &&
         (filter_.ends_inside_record() || reader_.is_inside_frame() || has_unwritten_frame_ ||
          fingerprint_.offset == 0);
}

bool CaptureFile::has_unreadable_packet() const {
  const bool has_only_zeros = filter_.ends_in_zeros() && !reader_.is_compressed() && !new_capture_end_;
  return !scanner_.get_headers().empty() && !has_only_zeros &&
         (!decompression_error_.empty() || filter_.ends_in_damage() || is_truncated());
}

std::string CaptureFile::describe_damage() const {
  if (new_capture_end_) {
    return fmt::format("{}: truncated capture: the file has an older capture's packets after offset {}", name_,
                       *new_capture_end_);
  }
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
