#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/identifiers.h"

namespace eagerpipe {

/// What each shard of an impaired node must show before the node gets partitions again.
struct ProbeRequest {
  /// The ingress and sink nodes that it must reach. Its shards divide them.
  std::vector<NodeId> peers;
  uint64_t disk_bytes_per_s = 0;
  /// Per port, in each direction.
  uint64_t port_bytes_per_s = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(peers, disk_bytes_per_s, port_bytes_per_s);
  }
};

/// `error` is empty if the shard has passed.
using ProbeHandler = std::function<void(std::string error)>;

}  // namespace eagerpipe
