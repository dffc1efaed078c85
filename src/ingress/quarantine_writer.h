#pragma once

#include <functional>
#include <memory>

#include "ingress/stream_log.h"

namespace eagerpipe {

/// Logs the decision to quarantine a chunk, with a copy of the chunk that outlasts checkpoints if that fits.
class QuarantineWriter {
 public:
  /// `on_done` runs from the event loop after success or failure, and may destroy this object.
  QuarantineWriter(EventLoop& loop, ReplicatedLog& log, StreamLog& stream_log, Quarantine quarantine,
                   std::function<void()> on_done);

 private:
  void copy_next_part();

  ReplicatedLog& log_;
  StreamLog& stream_log_;
  Quarantine quarantine_;
  std::function<void()> on_done_;
  std::unique_ptr<EntryWriter> writer_;
  std::unique_ptr<PendingRead> read_;
  Slice part_;
  uint64_t copied_bytes_ = 0;
  bool has_read_failed_ = false;
  Timer timer_;
};

}  // namespace eagerpipe
