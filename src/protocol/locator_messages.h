// Service::kLocator, on which a holder tells clients and nodes which shard leads a partition of its role. The holders
// elect the primary, and the map names the winner only later, or never while no controller leads.
#pragma once

#include <cstdint>
#include <vector>

#include "base/identifiers.h"
#include "eagerpipe/serialization.h"

namespace eagerpipe {

/// `shard` leads the partition in `term`, or is about to. It supersedes the map's first holder within the term's epoch.
/// A wrong hint only costs time, because a shard that does not lead serves nothing.
struct PrimaryHint {
  /// As a reply on the channel of a tap or a route, which then closes. A sink that is cut off from its followers names
  /// itself instead, and keeps the route; the last stage then asks the other holders.
  static constexpr uint8_t kType = 30;

  PartitionId partition = 0;
  uint32_t term = 0;
  ShardId shard;

  bool operator==(const PrimaryHint&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partition, term, shard);
  }
};

/// A list of this many partitions or hints fits into a control message.
inline constexpr size_t kMaxHintsPerMessage = 4096;

/// The holder answers at once with the hints of those partitions whose primary has changed in the present epoch, and
/// sends further ones until the link closes.
struct WatchPrimaries {
  static constexpr uint8_t kType = 1;

  std::vector<PartitionId> partitions;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(partitions);
  }
};

struct PrimaryHints {
  static constexpr uint8_t kType = 2;

  std::vector<PrimaryHint> hints;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(hints);
  }
};

}  // namespace eagerpipe
