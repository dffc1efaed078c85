#pragma once

#include <functional>
#include <list>

#include "storage/log_store.h"

namespace eagerpipe {

/// Reads the payloads of one partition from the device, which marks the damaged entries as corrupt.
class CopyVerifier {
 public:
  /// Reads the entries up to `last_index`, at `max_bytes_per_s` at most. `on_done` runs from the event loop.
  CopyVerifier(EventLoop& loop, LogStore& store, PartitionId partition, EntryIndex last_index, double max_bytes_per_s,
               std::function<void()> on_done);

  bool is_done() const { return is_done_; }

 private:
  void start_reads();

  LogStore& store_;
  const PartitionId partition_;
  const EntryIndex last_index_;
  const double max_bytes_per_s_;
  const std::function<void()> on_done_;
  /// The next extent to read; `entry_` is null before the first entry.
  EntryPointer entry_;
  size_t extent_index_ = 0;
  std::list<PayloadRead> reads_;
  size_t pending_read_count_ = 0;
  uint64_t batch_bytes_ = 0;
  bool is_done_ = false;
  Timer timer_;
};

}  // namespace eagerpipe
