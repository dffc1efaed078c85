#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>

#include <cereal/cereal.hpp>
#include <cereal/types/chrono.hpp>

#include "base/load_control.h"
#include "replication/probe_request.h"

namespace eagerpipe {

/// Gets its value when the shard answers, which may be never.
using PendingProbe = std::shared_ptr<std::optional<ProbeResult>>;
/// A request without peers gets every healthy ingress and sink node as a required peer.
using ProbeStarter = std::function<PendingProbe(ShardId, ProbeRequest)>;

/// The time for which a node or pair gets no load back after a fault. It doubles when the fault recurs, so that one
/// which no probe finds costs less and less.
struct Exclusion {
  Duration duration{};
  Duration end_time{};
  /// It is not stored, because it changes with every probe.
  Duration next_probe_time{};

  void record_fault(Duration now, Duration min_duration = kLoadControl.min_holder_exclusion) {
    if (now >= end_time) {
      duration = std::clamp(2 * duration, min_duration, kLoadControl.max_holder_exclusion);
    }
    restart(now);
  }
  void restart(Duration now) { end_time = now + duration; }
  /// A later fault is no recurrence.
  bool is_expired(Duration now) const { return now >= end_time + kLoadControl.max_holder_exclusion; }

  bool is_probe_due(Duration now) const { return now >= std::max(end_time, next_probe_time); }
  void record_probe(Duration now) { next_probe_time = now + kLoadControl.min_holder_exclusion / 2; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(duration, end_time);
  }
};

}  // namespace eagerpipe
