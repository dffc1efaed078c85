#pragma once

#include <memory>
#include <vector>

#include "bench/check/history.h"
#include "bench/load/client_thread.h"
#include "bench/load/load_progress.h"

namespace eagerpipe::bench {

/// One load generator process: the streams of the sites whose number modulo `host_count` is `host_index`, spread over
/// as many threads as their load needs.
class TapHost {
 public:
  /// The references outlive the host. Throws Error if the cluster cannot be reached.
  TapHost(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access, size_t host_index,
          size_t host_count);
  ~TapHost();

  void start(const RunClock& clock);
  LoadProgress get_progress() const;
  /// Ends the load, and adds the streams and the CPU time to `history`.
  void stop(History& history);

 private:
  class TapThread;

  std::vector<std::unique_ptr<TapThread>> threads_;
};

}  // namespace eagerpipe::bench
