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

CaptureFile CaptureFile::create_record_reader() const {
  return {path_, FileDescriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)), read_bytes_, 1};
}

std::optional<FileTail> CaptureFile::compute_tail(bool is_at_end) try {
  if (fingerprint_.get_key() == 0) {
    return std::nullopt;
  }
  if (reader_.is_compressed()) {
    return FileTail{};
  }
  const uint64_t offset = filter_.get_last_packet_offset();
  const uint64_t data_offset = std::min(offset + CaptureScanner::kPacketTimeEnd, filter_.get_last_packet_end());
  const FileTail tail{.key = fingerprint_.get_key(),
                      .first_times_ns = {scanner_.get_first_time_ns(), scanner_.get_second_time_ns()},
                      .has_distinct_times = scanner_.get_time_range().min_ns < scanner_.get_time_range().max_ns,
                      .packet_header = content_.compute_checksum(offset, data_offset),
                      .packet_data = content_.compute_checksum(data_offset, filter_.get_last_packet_end()),
                      .file_bytes = size_limit_,
                      .last_byte = is_at_end ? content_.compute_checksum(written_end_ - 1, zero_end_) : RangeChecksum{},
                      .header_checksum = header_checksum_,
                      .checksum = fingerprint_.checksum,
                      .link_type_checksum = scanner_.get_link_type_checksum(),
                      .step_offset = fingerprint_.get_step_offset(),
                      .has_damage = has_skipped_damage()};
  // The check follows the reads, so the checksums cannot be of a later content.
  return check_overwritten() ? std::nullopt : std::optional(tail);
} catch (const FileReadError&) {
  // The caller must still record the packets that it has spooled. The next read reports the error.
  return std::nullopt;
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
  return filter_.ends_in_zeros() || has_unwritten_frame_ ||
         (zero_end_ - written_end_ >= ContentReader::kWindowBytes && !is_payload) ||
         (zero_end_ > written_end_ && content_.get_offset() < zero_end_);
}

bool CaptureFile::may_end_in_payload() const {
  return !reader_.is_compressed() && !filter_.ends_in_zeros() && content_.get_offset() == zero_end_ &&
         zero_end_ == size_limit_ && zero_end_ - written_end_ <= CaptureFramer::kMaxPlausibleBytes;
}

bool CaptureFile::check_stale(uint64_t size) const {
  if (!is_preallocated() || !may_end_in_payload() || size < zero_end_) {
    return is_preallocated();
  }
  // Only a later byte makes the zeros final, so it is found first. At the same size, the reader reads nothing.
  const uint64_t max_offset = std::min<uint64_t>(size, zero_end_ + CaptureFramer::kMaxPlausibleBytes);
  return (size > zero_end_ && !content_.find_nonzero_end(max_offset, max_offset)) ||
         !content_.has_only_zeros(written_end_, zero_end_);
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

void CaptureFile::pass_bytes(size_t size, const Scan& scan) {
  const size_t valid_bytes = scan(scanner_, block_.first(size));
  const uint64_t start_offset = fingerprint_.offset;
  const uint64_t end_offset = start_offset + valid_bytes;
  const auto extend_fingerprint = [&](uint64_t offset, uint64_t packet_count) {
    offset = std::clamp(offset, fingerprint_.offset, end_offset);
    fingerprint_.extend(block_.first(offset - start_offset).subspan(fingerprint_.offset - start_offset), packet_count,
                        scanner_.get_first_packet_end());
    return fingerprint_.get_end();
  };
  const uint64_t start_packet_count = fingerprint_.packet_count;
  if (fingerprint_.packet_count == 0 && scanner_.get_packet_count() > 0) {
    header_checksum_ = extend_fingerprint(scanner_.get_first_packet_offset(), 0).checksum;
  }
  if (const auto& [earlier, later] = scanner_.get_largest_step(); later.packet_count > start_packet_count) {
    fingerprint_.before_step_packet = earlier.packet_count > start_packet_count
                                          ? extend_fingerprint(earlier.offset, earlier.packet_count - 1)
                                          : fingerprint_.before_last_packet;
    fingerprint_.after_step_packet = extend_fingerprint(later.offset, earlier.packet_count);
  }
  if (const CaptureScanner::PacketRange& last = scanner_.get_last_packet(); last.packet_count > start_packet_count) {
    fingerprint_.before_last_packet = extend_fingerprint(last.offset, last.packet_count - 1);
    fingerprint_.after_last_packet = extend_fingerprint(last.end_offset, last.packet_count);
  }
  extend_fingerprint(end_offset, scanner_.get_packet_count());
  follows_damage_ = false;
  block_ = valid_bytes < size ? ByteView() : block_.subspan(size);
}

bool CaptureFile::pass_blocks_until(uint64_t size, const std::function<bool()>& is_done) {
  while (!is_done() && !peek_block(size).empty()) {
    pass_bytes(block_.size());
  }
  return is_done();
}

void CaptureFile::skip_records(uint64_t end_offset, uint64_t size) {
  for (ByteView block; fingerprint_.offset < end_offset && !(block = peek_block(size)).empty();) {
    pass_bytes(std::min<uint64_t>(block.size(), end_offset - fingerprint_.offset));
  }
}

bool CaptureFile::is_truncated() const {
  return decompression_error_.empty() && filter_.get_damage().empty() &&
         (filter_.ends_inside_record() || reader_.is_inside_frame() || has_unwritten_frame_ ||
          fingerprint_.offset == 0);
}

bool CaptureFile::has_unreadable_packet() const {
  const bool has_only_zeros = filter_.ends_in_zeros() && !reader_.is_compressed();
  return !scanner_.get_headers().empty() && !has_only_zeros &&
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
