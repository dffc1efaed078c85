#pragma once

#include "base/ring_queue.h"
#include "transport/outgoing_frame.h"

namespace eagerpipe::transport {

/// A link's small items that are already records, in the order in which they were sent. A frame takes them without
/// another copy, and without touching their channels, which have left the cache by then. See journal/chunk-cost.md.
class RecordBatch {
 public:
  explicit RecordBatch(BufferPool& pool) : pool_(pool) {}

  bool empty() const { return records_.empty(); }
  /// The link credit that the records need, without that of their frames.
  size_t get_charge() const { return byte_count_ + records_.size() * kRecordChargeBytes; }
  /// The records that were ever appended, and those of them that have left.
  uint64_t get_appended_count() const { return removed_count_ + records_.size(); }
  uint64_t get_removed_count() const { return removed_count_; }
  /// These two are of the oldest record.
  uint64_t get_key() const { return records_.front().key; }
  TimePoint get_queue_time() const { return records_.front().queue_time; }

  /// The record's body is `prefix` and then `payload`, whose carried checksum the frame continues (I17). `key` is that
  /// of its channel.
  void append(const RecordHeader& header, ByteView prefix, const Slice& payload, uint64_t key, TimePoint now);
  /// Appends the oldest records to `frame`, as long as it stays within both limits.
  void fill_frame(OutgoingFrame& frame, size_t max_body_bytes, size_t max_charge);
  void clear();

 private:
  /// The size and the checksum include the header.
  struct RecordInfo {
    uint32_t size = 0;
    uint32_t checksum = 0;
    uint64_t key = 0;
    TimePoint queue_time;
  };

  /// Returns `size` bytes at the end of the last block.
  MutableByteView extend_block(size_t size);

  BufferPool& pool_;
  RingQueue<RecordInfo, 1024> records_;
  /// The bytes of the records. No record spans two blocks.
  RingQueue<Slice> blocks_;
  /// The unused rest of the last block's buffer.
  Slice space_;
  size_t byte_count_ = 0;
  /// The bytes that the last frame took, which predict the size of the next batch.
  size_t previous_byte_count_ = 0;
  uint64_t removed_count_ = 0;
};

}  // namespace eagerpipe::transport
