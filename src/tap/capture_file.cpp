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

void CaptureFile::exclude_old_capture(const FileTail& tail, uint64_t size) {
  if (tail.key == 0) {
    return;
  }
  const bool has_old_data = content_.has_range(tail.packet_data);
  const bool has_old_packet = has_old_data && content_.has_range(tail.packet_header);
  if (!has_old_packet && (size != tail.file_bytes || !content_.has_range(tail.last_byte))) {
    return;
  }
  CaptureFile file(path_, FileDescriptor(::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)), read_bytes_, 1);
  old_tail_ = tail;
  old_tail_.has_ambiguous_packets = false;
  std::optional<uint64_t> last_new_offset;
  for (ByteView record; !(record = file.peek_block(size)).empty();) {
    const uint64_t offset = file.fingerprint_.offset;
    const uint64_t packet_count = file.fingerprint_.packet_count;
    // Where new bytes meet old ones, they can form a valid record of any time.
    const bool is_plausible = !file.follows_damage_ && record.size() >= CaptureFramer::kHeaderBytes &&
                              file.scanner_.get_framer().is_plausible(record.data());
    file.pass_bytes(record.size());
    if (file.fingerprint_.packet_count == packet_count) {
      continue;
    }
    const uint64_t key = file.fingerprint_.get_key();
    if (key == tail.key) {
      return;
    }
    if (std::exchange(old_tail_.later_key, key) != key) {
      old_tail_.times.extend(std::exchange(old_tail_.later_times, {}));
    }
    // A capture that no tap has read is not in `times`, but precedes this one.
    const int64_t time_ns = file.scanner_.get_time_ns();
    const bool is_earlier = time_ns < file.scanner_.get_first_time_ns();
    const bool may_be_old = has_old_packet && (is_earlier || old_tail_.times.contains(time_ns));
    if (!last_new_offset || (is_plausible && !may_be_old)) {
      last_new_offset = offset;
      old_tail_.later_times.extend({time_ns, time_ns});
      old_tail_.has_ambiguous_packets = false;
    } else {
      old_tail_.has_ambiguous_packets |= !is_earlier;
    }
  }
  if (has_old_packet || file.is_overwritten()) {
    new_capture_end_ = last_new_offset.value_or(0);
    return;
  }
  // The writer has reached the old last packet. Its rest is no record, or else the end of the new last one.
  const bool is_aligned = file.filter_.get_last_packet_offset() == tail.packet_header.offset;
  const bool has_old_rest = (file.filter_.ends_inside_record() && !file.filter_.ends_in_zeros()) ||
                            (is_aligned && has_old_data && !content_.has_range(tail.preceding_data));
  (has_old_rest ? new_capture_end_ : ambiguous_packet_offset_) = last_new_offset;
}

std::optional<FileTail> CaptureFile::compute_tail() const {
  if (new_capture_end_) {
    return old_tail_;
  }
  if (reader_.is_compressed() || fingerprint_.get_key() == 0) {
    return std::nullopt;
  }
  const uint64_t offset = filter_.get_last_packet_offset();
  const uint64_t data_offset = std::min(offset + CaptureScanner::kPacketTimeEnd, filter_.get_last_packet_end());
  return FileTail{.key = fingerprint_.get_key(),
                  .file_bytes = size_limit_,
                  .packet_header = content_.compute_checksum(offset, data_offset),
                  .packet_data = content_.compute_checksum(data_offset, filter_.get_last_packet_end()),
                  .preceding_data = content_.compute_checksum(offset - std::min(offset, kPrecedingBytes), offset),
                  .last_byte = content_.compute_checksum(written_end_ - 1, written_end_),
                  .times = scanner_.get_time_range(),
                  .later_key = fingerprint_.get_key()};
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
  const uint64_t end_offset = fingerprint_.offset < ambiguous_packet_offset_ ? *ambiguous_packet_offset_
                                                                             : new_capture_end_.value_or(UINT64_MAX);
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
