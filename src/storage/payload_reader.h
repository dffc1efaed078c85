#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/buffer_pool.h"
#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "storage/entry.h"
#include "storage/segment_log.h"

namespace eagerpipe {

class PayloadReader;

/// Reads up to `max_size` bytes of an entry's payload from `offset` on: the rest of that extent, and the whole extents
/// after it that fit. The handler gets an empty slice if the entry is null, not live or corrupt. Destroying the read
/// cancels it, also from the handler.
class PayloadRead {
 public:
  using Handler = std::function<void(Slice)>;

  PayloadRead(PayloadReader& reader, EntryPointer entry, uint64_t offset, size_t max_size, Handler handler);
  PayloadRead(const PayloadRead&) = delete;
  PayloadRead& operator=(const PayloadRead&) = delete;
  ~PayloadRead();

 private:
  friend class PayloadReader;

  /// Null if there is nothing to read.
  const Extent* find_extent() const;

  EntryPointer entry_;
  uint64_t offset_;
  size_t max_size_;
  Handler handler_;
  /// Where the reader points to this read; null once it is complete.
  PayloadRead** slot_ = nullptr;
};

/// Serves reads in batches, in the order of their creation, as the read reserve allows. Verifies each whole extent.
class PayloadReader {
 public:
  PayloadReader(EventLoop& loop, BufferPool& pool, Disk& disk, SegmentLog& segments,
                std::function<void(Entry&)> on_corrupt);
  ~PayloadReader();

  /// Retries the reads of extents that were not yet durable.
  void handle_progress();
  /// Reads durable bytes of a segment from the device, without verifying them. They are empty if the segment has left
  /// the log by then. One such read is outstanding at most.
  void read_segment(LogPosition position, size_t size, PayloadRead::Handler handler);

 private:
  friend class PayloadRead;

  struct ActiveRead {
    PayloadRead* request = nullptr;
    size_t extent_count = 0;
    Slice buffer;
  };

  struct SegmentRead {
    LogPosition position = 0;
    size_t size = 0;
    PayloadRead::Handler handler;
    bool is_submitted = false;
    Slice buffer;
  };

  static void enqueue(std::deque<PayloadRead*>& queue, PayloadRead& request);
  void submit_batch();
  /// Returns the bytes that it has added to the batch.
  size_t start_read(PayloadRead& request);
  void start_segment_read();
  void complete_batch();
  void complete_read(PayloadRead& request, ActiveRead& read);

  BufferPool& pool_;
  Disk& disk_;
  SegmentLog& segments_;
  const std::function<void(Entry&)> on_corrupt_;
  /// A cancelled read leaves a null.
  std::deque<PayloadRead*> queue_;
  std::deque<PayloadRead*> awaiting_sync_;
  std::deque<ActiveRead> batch_;
  std::optional<SegmentRead> segment_read_;
  bool is_batch_submitted_ = false;
  std::vector<DiskRead> disk_reads_;
  /// The log's head when the batch was submitted.
  uint64_t head_sequence_ = 0;
  Task submit_task_;
};

}  // namespace eagerpipe
