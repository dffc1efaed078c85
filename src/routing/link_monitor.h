#pragma once

#include <algorithm>

#include "base/time.h"
#include "transport/link.h"

namespace eagerpipe {

/// What a producer has measured on its links to one shard. See journal/gray-failures.md.
class LinkMonitor {
 public:
  /// Call it once per `interval`.
  void sample_link(Link& link, Duration interval) {
    // Only the queue delay decays while a link is idle.
    port_delay_ += (std::min(link.get_queue_delay(), link.get_network_delay()) - port_delay_) / kDelaySampleCount;
    drain_rate_ += (static_cast<double>(link.take_acknowledged_bytes()) / to_seconds(interval) - drain_rate_) / 2;
    peak_rate_ = std::max({peak_rate_, drain_rate_, link.get_burst_rate()});
  }

  /// The average time that frames have waited at ports.
  Duration get_port_delay() const { return port_delay_; }
  /// The recent bytes per second. With a backlog, that is the link's capacity.
  double get_drain_rate() const { return drain_rate_; }
  /// The highest capacity that the link has shown, in bytes per second.
  double get_peak_rate() const { return peak_rate_; }

 private:
  static constexpr int kDelaySampleCount = 32;

  Duration port_delay_{};
  double drain_rate_ = 0;
  double peak_rate_ = 0;
};

}  // namespace eagerpipe
