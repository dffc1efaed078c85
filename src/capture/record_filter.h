#pragma once

#include <string>

#include "stages/reassembly/capture_parser.h"

namespace eagerpipe {

/// Returns the intact records of a capture file as its bytes arrive, and skips the damage between them.
class RecordFilter {
 public:
  /// Returns `size` bytes to read input into; commit then says how many were filled.
  MutableByteView get_space(size_t size);
  void commit(size_t size) { end_ += size; }
  void release_memory();

  /// Returns consecutive records of at most `max_bytes`, or one; none if it needs more input. They are valid until the
  /// next get_space. With `is_at_end`, the file has no further byte now.
  ByteView take_records(size_t max_bytes, bool is_at_end);

  /// Damage precedes the records that were returned last.
  bool follows_damage() const { return follows_damage_; }
  /// Further input is useless: the file is no capture, or has only the zeros of a preallocation left.
  bool is_stopped() const;
  /// The input so far ends in damage, or else inside a record or in zeros, which a writer may still replace.
  bool ends_in_damage() const { return is_searching_; }
  bool ends_inside_record() const { return start_ < end_; }
  bool ends_in_zeros() const { return zero_bytes_ > 0; }
  /// Describes the first damage; empty if there is none.
  const std::string& get_damage() const { return damage_; }

 private:
  enum class Check : uint8_t { kValid, kInvalid, kIncomplete };

  ByteView get_bytes(size_t index) const { return ByteView(buffer_).subspan(index, end_ - index); }
  /// `is_strict` accepts only what packet data is unlikely to resemble.
  Check check_record(ByteView bytes, bool is_strict, CaptureFramer::Record& record) const;
  /// Moves start_ past zeros and damage. Returns false if it needs more input.
  bool find_record(bool is_at_end);
  void begin_search();

  CaptureParser parser_;
  Bytes buffer_;
  /// Indexes into buffer_, which starts at `buffer_offset_` of the input.
  size_t start_ = 0;
  size_t end_ = 0;
  uint64_t buffer_offset_ = 0;
  /// The zeros that were skipped since the last record.
  uint64_t zero_bytes_ = 0;
  bool is_searching_ = false;
  bool follows_damage_ = false;
  std::string damage_;
};

}  // namespace eagerpipe
