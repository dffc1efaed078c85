#pragma once

#include <cstdint>

namespace eagerpipe {

/// The path that limits a stream of the partition which has more to send.
enum class PartitionLag : uint8_t {
  kNone,
  /// From the stream's source to the primary.
  kInput,
  /// From the primary to its backup or disk.
  kReplication,
  /// Neither is known to, but a chunk has been arriving for long. A new primary would need all of it again.
  kLongTransfer,
  /// Neither is too slow: the stream is draining a backlog.
  kCatchUp,
  /// One of them is, and the primary has tried its followers. Only a report to the controller has this value.
  kAllHolders,
};

}  // namespace eagerpipe
