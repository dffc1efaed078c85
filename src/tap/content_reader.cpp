#include "tap/content_reader.h"

#include <algorithm>
#include <cerrno>
#include <cstring>

#include <fmt/core.h>

#include "base/hash.h"

namespace eagerpipe {
namespace {

constexpr size_t kSearchBytes = 256U << 10;

}  // namespace

size_t ContentReader::read_at(uint64_t offset, MutableByteView destination) const {
  size_t total_size = 0;
  // A read that reaches a bad block is short, and only the next one has the error.
  for (ssize_t size = 1; size > 0 && total_size < destination.size(); total_size += size) {
    size = ::pread(descriptor_.get(), destination.data() + total_size, destination.size() - total_size,
                   static_cast<off_t>(offset + total_size));
    if (size < 0) {
      throw FileReadError(fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
    }
  }
  return total_size;
}

Bytes ContentReader::read_range(uint64_t offset, size_t size) const {
  Bytes bytes(size);
  bytes.resize(read_at(offset, bytes));
  return bytes;
}

size_t ContentReader::read_bytes(MutableByteView destination, bool is_size_known) {
  const ByteView bytes = destination.first(read_at(offset_, destination));
  is_overwritten_ |= is_size_known && bytes.size() < destination.size();
  return accept_bytes(bytes) ? bytes.size() : 0;
}

bool ContentReader::accept_bytes(ByteView bytes) {
  append_bytes(head_, bytes.first(std::min(bytes.size(), kWindowBytes - head_.size())));
  // The check follows the read, so the bytes cannot be of a later content.
  if (check_overwritten()) {
    return false;
  }
  advance(bytes);
  return true;
}

void ContentReader::advance(ByteView bytes) {
  append_bytes(tail_, bytes.last(std::min(bytes.size(), kWindowBytes)));
  tail_.erase(tail_.begin(), tail_.end() - static_cast<ptrdiff_t>(std::min(tail_.size(), kWindowBytes)));
  offset_ += bytes.size();
}

void ContentReader::skip_zeros(size_t size) {
  head_.resize(std::min(head_.size() + size, kWindowBytes));
  advance(Bytes(size));
}

std::optional<uint64_t> ContentReader::find_nonzero_end(uint64_t preferred_offset, uint64_t max_offset) const {
  Bytes buffer;
  const auto search = [&](uint64_t offset, uint64_t end_offset) -> std::optional<uint64_t> {
    buffer.resize(end_offset - offset);
    // The regular reads handle a truncation or an error where it is, after they have returned all before it.
    try {
      if (read_at(offset, buffer) < buffer.size()) {
        return end_offset;
      }
    } catch (const FileReadError&) {
      return end_offset;
    }
    const size_t index = to_text(buffer).find_last_not_of('\0');
    return index == std::string_view::npos ? std::nullopt : std::optional(offset + index + 1);
  };
  std::optional<uint64_t> nonzero_end =
      search(preferred_offset - std::min<uint64_t>(preferred_offset - offset_, kWindowBytes), preferred_offset);
  for (uint64_t offset = offset_; !nonzero_end && offset < max_offset; offset += kSearchBytes) {
    nonzero_end = search(offset, std::min(offset + kSearchBytes, max_offset));
  }
  return nonzero_end;
}

RangeChecksum ContentReader::compute_checksum(uint64_t offset, uint64_t end_offset) const {
  const Bytes bytes = read_range(offset, std::min<uint64_t>(end_offset - offset, kWindowBytes));
  return {offset, static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)};
}

bool ContentReader::check_overwritten() {
  return is_overwritten_ = is_overwritten_ || read_range(0, head_.size()) != head_ ||
                           read_range(offset_ - tail_.size(), tail_.size()) != tail_;
}

}  // namespace eagerpipe
