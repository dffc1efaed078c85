#include "tap/capture_file.h"

#include <algorithm>
#include <utility>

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
/// Within the data of the shortest IP packet with ports. They are equal if a capture repeats the old one's traffic.
constexpr uint64_t kPrecedingBytes = 28;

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

CaptureEnd CaptureFile::compute_end(uint64_t offset, uint64_t end_offset, const TimeRange& times) const {
  const uint64_t data_offset = std::min(offset + CaptureScanner::kPacketTimeEnd, end_offset);
  return {.key = fingerprint_.get_key(),
          .first_time_ns = scanner_.get_first_time_ns(),
          .packet_header = content_.compute_checksum(offset, data_offset),
          .packet_data = content_.compute_checksum(data_offset, end_offset),
          .preceding_data = content_.compute_checksum(offset - std::min(offset, kPrecedingBytes), offset),
          .times = times};
}

std::optional<FileTail> CaptureFile::compute_tail() {
  if (new_capture_end_) {
    return old_tail_;
  }
  if (reader_.is_compressed() || fingerprint_.get_key() == 0) {
    return std::nullopt;
  }
  const CaptureEnd end =
      compute_end(filter_.get_last_packet_offset(), filter_.get_last_packet_end(), scanner_.get_time_range());
  const FileTail tail{.file_bytes = size_limit_,
                      .last_byte = content_.compute_checksum(written_end_ - 1, zero_end_),
                      .last = end,
                      .first = end,
                      .header_checksum = header_checksum_,
                      .checksum = fingerprint_.checksum,
                      .link_type_checksum = scanner_.get_link_type_checksum()};
  // The check follows the reads, so the checksums cannot be of a later content.
  return check_overwritten() ? std::nullopt : std::optional(tail);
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

bool CaptureFile::may_end_in_payload() const {
  return !new_capture_end_ && !reader_.is_compressed() && !filter_.ends_in_zeros() &&
         content_.get_offset() == zero_end_ && zero_end_ == size_limit_ &&
         zero_end_ - written_end_ <= CaptureFramer::kMaxPlausibleBytes;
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
  const auto next_offset = std::ranges::upper_bound(ambiguous_offsets_, fingerprint_.offset);
  const uint64_t end_offset =
      next_offset != ambiguous_offsets_.end() ? *next_offset : new_capture_end_.value_or(UINT64_MAX);
  return block_.first(std::min<uint64_t>(block_.size(), end_offset - fingerprint_.offset));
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
  const CaptureScanner::PacketRange& ordered = scanner_.get_last_ordered_packet();
  const bool has_ordered_packet = ordered.packet_count > fingerprint_.packet_count;
  if (fingerprint_.packet_count == 0 && scanner_.get_packet_count() > 0) {
    header_checksum_ = extend_fingerprint(scanner_.get_first_packet_offset(), 0).checksum;
  }
  if (has_ordered_packet) {
    fingerprint_.before_ordered_packet = extend_fingerprint(ordered.offset, ordered.packet_count - 1);
    fingerprint_.after_ordered_packet = extend_fingerprint(ordered.end_offset, ordered.packet_count);
  }
  extend_fingerprint(end_offset, scanner_.get_packet_count());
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
