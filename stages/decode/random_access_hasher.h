#pragma once

#include "stages/decode/file_hasher.h"
#include "stages/decode/sized_map.h"

namespace eagerpipe {

/// Hashes a file whose parts come with their offsets, in any order within a limit.
class RandomAccessHasher {
 public:
  /// Of the parts that wait for earlier ones. Windows keeps up to 8 reads of 1 MiB in flight.
  static constexpr size_t kMaxWaitingBytes = 8U << 20;

  RandomAccessHasher() = default;
  explicit RandomAccessHasher(FileHasher hasher) : hasher_(std::move(hasher)) {}

  /// If `can_differ`, bytes that come twice invalidate the hashes, as those of a write do.
  void add_part(uint64_t offset, ByteView bytes, bool can_differ) {
    end_offset_ = std::max(end_offset_, offset + bytes.size());
    if (offset > hasher_.get_size() && !hasher_.has_gaps()) {
      const std::optional<Part> replaced = parts_.insert(offset, {{bytes.begin(), bytes.end()}}, SIZE_MAX);
      if ((replaced && (can_differ || replaced->bytes.size() > bytes.size())) ||
          parts_.get_buffered_bytes() > kMaxWaitingBytes) {
        abandon_hashes();
      }
      return;
    }
    append_part(offset, bytes, can_differ);
    while (parts_.get_count() > 0 && parts_.get_first_key() <= hasher_.get_size()) {
      offset = parts_.get_first_key();
      append_part(offset, parts_.take(offset).value_or(Part()).bytes, can_differ);
    }
  }

  void abandon_hashes() {
    parts_ = {};
    hasher_.add_gap(0);
  }

  bool has_waiting_parts() const { return parts_.get_count() > 0; }
  /// Whether every byte before `offset` has been hashed.
  bool has_reached(uint64_t offset) const { return !hasher_.has_gaps() && hasher_.get_size() >= offset; }

  /// Returns the file up to the end of its last part.
  const FileHasher& finish() {
    if (end_offset_ > hasher_.get_size()) {
      hasher_.add_gap(end_offset_ - hasher_.get_size());
    }
    return hasher_;
  }

  size_t get_buffered_bytes() const { return hasher_.get_buffered_bytes() + parts_.get_buffered_bytes(); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(hasher_, parts_, end_offset_);
  }

 private:
  struct Part {
    Bytes bytes;

    size_t get_buffered_bytes() const { return bytes.size(); }

    template <class Archive>
    void serialize(Archive& archive) {
      archive(bytes);
    }
  };

  void append_part(uint64_t offset, ByteView bytes, bool can_differ) {
    if (can_differ && offset < hasher_.get_size()) {
      abandon_hashes();
    }
    if (!hasher_.has_gaps()) {
      take_prefix(bytes, hasher_.get_size() - offset);
      hasher_.append(bytes);
    }
  }

  FileHasher hasher_;
  SizedMap<uint64_t, Part> parts_;
  uint64_t end_offset_ = 0;
};

}  // namespace eagerpipe
