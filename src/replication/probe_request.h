#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include <cereal/cereal.hpp>
#include <cereal/types/chrono.hpp>

#include "base/identifiers.h"
#include "base/time.h"

namespace eagerpipe {

/// Asks a shard to measure its spare capacity. It keeps `bytes_per_s * max_delay` bytes of filler in flight, so by
/// Little's law it reaches `bytes_per_s` exactly if it can add that rate to its load within `max_delay`.
struct ProbeRequest {
  /// A lower rate would leave less than a packet in flight.
  static constexpr double kMinBytesPerS = 50e3;

  /// The nodes that return the filler.
  std::vector<NodeId> peers;
  /// The probe fails unless it reaches this many of them.
  uint32_t required_peer_count = 0;
  double bytes_per_s = 0;
  Duration max_delay{};

  double get_required_bytes_per_s() const { return std::max(bytes_per_s, kMinBytesPerS); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(peers, required_peer_count, bytes_per_s, max_delay);
  }
};

struct ProbeResult {
  /// The lower of the rates of the disk and of the ports. It is 0 if too few peers were reachable.
  double bytes_per_s = 0;
  /// A clause that names what limited the rate.
  std::string limit;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(bytes_per_s, limit);
  }
};

using ProbeHandler = std::function<void(ProbeResult)>;

}  // namespace eagerpipe
