#pragma once

#include <memory>
#include <vector>

#include "bench/load/client_thread.h"
#include "bench/load/load_client.h"

namespace eagerpipe::bench {

/// One load generator process: the streams of the sites whose number modulo `host_count` is `host_index`, spread over
/// as many threads as their load needs.
class TapHost : public LoadClient {
 public:
  /// The references outlive the host. Throws Error if the cluster cannot be reached.
  TapHost(const Workload& workload, const DeliveryCounters& deliveries, const ClusterAccess& access, size_t host_index,
          size_t host_count);
  ~TapHost() override;

  void start(const RunClock& clock) override;
  LoadProgress get_progress() const override;
  void stop(History& history) override;

 private:
  class TapThread;

  std::vector<std::unique_ptr<TapThread>> threads_;
};

}  // namespace eagerpipe::bench
