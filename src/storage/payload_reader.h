#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/buffer_pool.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "storage/entry.h"
#include "storage/read_health.h"
#include "storage/segment_log.h"

namespace eagerpipe {

class PayloadReader;

/// Reads up to `max_size` bytes of an entry's payload from `offset` on: the rest of that extent, and the whole extents
/// after it that fit. The handler gets an empty slice if the entry is null, not live, corrupt or absent. Destroying
/// the read cancels it, also from the handler.
class PayloadRead {
 public:
  using Handler = std::function<void(Slice)>;

  PayloadRead(PayloadReader& reader, EntryPointer entry, uint64_t offset, size_t max_size, Handler handler,
              bool bypasses_cache = false);
  PayloadRead(const PayloadRead&) = delete;
  PayloadRead& operator=(const PayloadRead&) = delete;
  ~PayloadRead();

 private:
  friend class PayloadReader;

  /// Null if there is nothing to read.
  const Extent* find_extent() const;

  EntryPointer entry_;
  /// A payload that is discarded and supplied again has other extents, so it ends the read.
  uint64_t payload_id_;
  uint64_t offset_;
  size_t max_size_;
  Handler handler_;
  bool bypasses_cache_;
  uint8_t failure_count_ = 0;
  /// Where the reader points to this read; null once it is complete.
  PayloadRead** slot_ = nullptr;
};

/// Serves reads in batches, in the order of their creation, as the read reserve allows. Verifies each whole extent.
///
/// A read that fails is retried, after a test read of the log's newest bytes. Its own bytes count as damaged only if it
/// keeps failing while the test reads succeed, so an outage of the device discards no payload.
class PayloadReader {
 public:
  PayloadReader(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLog& segments, ReadHealth& health,
                std::function<void(Entry&)> on_corrupt);
  ~PayloadReader();

  /// Retries the reads of extents that were not yet durable.
  void handle_progress();
  /// Reads durable bytes of a segment from the device, without verifying them. They are empty if the segment has left
  /// the log by then. One such read is outstanding at most.
  void read_segment(LogPosition position, size_t size, PayloadRead::Handler handler);
  /// Call it once per `interval`, so that a blocked read is detected.
  void sample_progress(Duration interval);

 private:
  friend class PayloadRead;

  struct ActiveRead {
    PayloadRead* request = nullptr;
    /// Of the first extent, in `disk_reads_`.
    size_t disk_read_index = 0;
    size_t extent_count = 0;
    Slice buffer;
  };

  struct SegmentRead {
    LogPosition position = 0;
    size_t size = 0;
    PayloadRead::Handler handler;
    bool is_submitted = false;
    bool is_awaiting_retry = false;
    uint8_t failure_count = 0;
    size_t disk_read_index = 0;
    Slice buffer;
  };

  static void enqueue(std::deque<PayloadRead*>& queue, PayloadRead& request);
  void requeue_reads(std::deque<PayloadRead*>& waiting_reads);
  void submit_batch();
  /// Returns the bytes that it has added to the batch.
  size_t start_read(PayloadRead& request);
  void start_segment_read();
  void start_test_read();
  void complete_batch();
  void complete_test_read();
  void complete_segment_read();
  /// Counts a failed attempt of a read, and returns whether it gets another.
  bool record_failed_attempt(uint8_t& failure_count) const;
  void retry_reads();
  void complete_read(PayloadRead& request, ActiveRead& read);

  BufferPool& pool_;
  Disk& disk_;
  SegmentLog& segments_;
  ReadHealth& health_;
  const std::function<void(Entry&)> on_corrupt_;
  /// A cancelled read leaves a null.
  std::deque<PayloadRead*> queue_;
  std::deque<PayloadRead*> awaiting_sync_;
  std::deque<PayloadRead*> awaiting_retry_;
  std::deque<ActiveRead> batch_;
  std::optional<SegmentRead> segment_read_;
  bool is_batch_submitted_ = false;
  std::vector<DiskRead> disk_reads_;
  /// SegmentLog::get_release_count when the batch was submitted.
  uint64_t release_count_ = 0;
  uint64_t batch_count_ = 0;
  bool is_test_read_due_ = false;
  /// The test read is the first of `disk_reads_`.
  bool is_test_read_submitted_ = false;
  uint8_t test_byte_ = 0;
  bool has_test_read_failed_ = false;
  Task submit_task_;
  Timer retry_timer_;
};

}  // namespace eagerpipe
