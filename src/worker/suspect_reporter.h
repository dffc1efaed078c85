#pragma once

#include <functional>
#include <list>
#include <memory>

#include "protocol/route_messages.h"
#include "routing/cluster_map.h"
#include "transport/transport.h"

namespace eagerpipe {

/// Delivers each SuspectCallReport to the primary of its ingress partition, and repeats it to the then-current primary
/// until that has logged it. It needs another thread than the suspect call's.
class SuspectReporter {
 public:
  /// Must return a map. It is called before each attempt.
  using MapSource = std::function<std::shared_ptr<const ClusterMap>()>;

  /// `on_idle` runs when the last report has been delivered or abandoned.
  SuspectReporter(EventLoop& loop, Transport& transport, MapSource get_map, std::function<void()> on_idle);
  ~SuspectReporter();

  void send_report(SuspectCallReport report);
  bool is_idle() const;

 private:
  class Delivery;

  EventLoop& loop_;
  Transport& transport_;
  MapSource get_map_;
  std::function<void()> on_idle_;
  std::list<Delivery> deliveries_;
};

}  // namespace eagerpipe
