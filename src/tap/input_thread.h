#pragma once

#include <memory>
#include <thread>

#include "tap/file_ledger.h"
#include "tap/live_input.h"

namespace eagerpipe {

/// Reads a live input into its spool, and synchronizes the spool in the background.
class InputThread {
 public:
  struct Options {
    LiveInput input;
    std::shared_ptr<Spool> spool;
    /// Set for a directory.
    std::shared_ptr<FileLedger> ledger;
    Siblings siblings;
    std::shared_ptr<Reporter> reporter;
    Duration flush_interval{};
    /// It must never be destroyed.
    const std::atomic<bool>* is_stopping = nullptr;
    /// As in Spool::start_writing. It is not called after the destructor.
    std::function<void()> notify;
  };

  explicit InputThread(Options options);
  /// Makes what is unsent durable, or removes a drained spool. The thread may block in a read that nothing can
  /// interrupt, so it is not joined, and shares what it uses.
  ~InputThread();

  Spool& get_spool() const { return *spool_; }

 private:
  std::shared_ptr<Spool> spool_;
  std::jthread synchronizer_;
};

}  // namespace eagerpipe
