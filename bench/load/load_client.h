#pragma once

#include "bench/check/history.h"
#include "bench/load/load_progress.h"
#include "bench/load/run_clock.h"

namespace eagerpipe::bench {

/// The taps or the consumer of one process.
class LoadClient {
 public:
  virtual ~LoadClient() = default;

  virtual void start(const RunClock& clock) = 0;
  virtual LoadProgress get_progress() const = 0;
  /// Adds what was sent or received, and the CPU time, to `history`.
  virtual void stop(History& history) = 0;
};

}  // namespace eagerpipe::bench
