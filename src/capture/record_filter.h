#pragma once

#include <string>

#include "stages/packet_parsing/capture_reader.h"

namespace eagerpipe {

/// Returns the intact records of a capture file as its bytes arrive, and skips the damage between them.
class RecordFilter {
 public:
  /// More zeros than this are not a hole in the file, but its unwritten end.
  static constexpr uint64_t kMaxHoleBytes = 16U << 20;

  /// Returns `size` bytes to read input into; commit then says how many were filled.
  MutableByteView get_space(size_t size);
  void commit(size_t size);
  void release_memory();
  /// No further input comes, so no record waits for any.
  void finish() { is_finished_ = true; }

  /// Returns consecutive records of at most `max_bytes`, or one; none if it needs more input. They are valid until the
  /// next get_space. With `is_at_end`, the file has no further byte now.
  ByteView take_records(size_t max_bytes, bool is_at_end);

  /// Where the last packet that was returned starts and ends in the file.
  uint64_t get_last_packet_offset() const { return last_packet_offset_; }
  uint64_t get_last_packet_end() const { return last_packet_end_; }
  /// Damage precedes the records that were returned last.
  bool follows_damage() const { return follows_damage_; }
  /// Further input is useless: the file is no capture, or has only the zeros of a preallocation left.
  bool is_stopped() const;
  /// The input so far ends in damage, or else inside a record or in zeros, which a writer may still replace.
  bool ends_in_damage() const { return has_skipped_ && !ends_in_zeros(); }
  bool ends_inside_record() const { return returned_offset_ < end_offset_; }
  bool ends_in_zeros() const;
  /// Describes the first damage; empty if there is none.
  std::string get_damage() const { return has_passed_damage_ || !ends_in_zeros() ? damage_ : ""; }

 private:
  struct Record {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    bool is_pcap_packet = false;
    /// With `is_damaged`, this is the start of damage, and end_offset is what its header claims.
    std::string damage;
    bool is_damaged = false;
    bool is_packet = false;
  };

  ByteView get_bytes(uint64_t offset, uint64_t end_offset) const {
    return ByteView(buffer_).subspan(offset - buffer_offset_, end_offset - offset);
  }
  std::optional<Record> read_record(bool is_at_end);
  /// In a preallocated file, a record that ends in the zeros may be written only in part.
  bool may_be_partial(const Record& record, bool is_at_end) const;
  /// Whether the reader waits for the rest of a pcapng block, and a whole block follows that one's packet data. A
  /// packet may carry blocks, but nothing after it does, so the block's length is wrong.
  bool has_wrong_block_length();

  CaptureReader reader_;
  /// It was read, but not yet returned or skipped.
  std::optional<Record> next_record_;
  /// Has the input from buffer_offset_ to end_offset_.
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t end_offset_ = 0;
  /// The end of the last record that was returned, and of the last byte that is not 0.
  uint64_t returned_offset_ = 0;
  uint64_t nonzero_end_offset_ = 0;
  uint64_t last_packet_offset_ = 0;
  uint64_t last_packet_end_ = 0;
  /// has_wrong_block_length has found no block that ends at or before this offset.
  uint64_t searched_offset_ = 0;
  bool is_finished_ = false;
  /// There is damage after returned_offset_; before it.
  bool has_skipped_ = false;
  bool has_passed_damage_ = false;
  bool follows_damage_ = false;
  std::string damage_;
};

}  // namespace eagerpipe
