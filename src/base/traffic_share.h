#pragma once

#include <cstdint>

namespace eagerpipe {

enum class TrafficClass : uint8_t {
  kLive,
  /// Backfill, and a stream's backlog beyond its established rate. It gets the spare capacity and a minimum share.
  kExcess,
};

/// A flow's claim on each resource that a FairScheduler shares.
struct TrafficShare {
  /// Flows of this weight take equal turns, and are never ahead of their share.
  static constexpr uint32_t kMaxWeight = UINT32_MAX;

  /// Bytes per second. Backlogged flows of one class are served in proportion to it.
  uint32_t weight = kMaxWeight;
  bool is_excess = false;
  /// The receiver holds excess data back while its replication is congested. This describes one hop, and is not sent.
  bool is_paced_by_receiver = false;

  TrafficClass get_class() const { return is_excess ? TrafficClass::kExcess : TrafficClass::kLive; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(weight, is_excess);
  }
};

}  // namespace eagerpipe
