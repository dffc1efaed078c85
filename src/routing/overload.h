#pragma once

#include <cstdint>

namespace eagerpipe {

/// The resource for whose lack an ingress shard limits its input. The shard reports it to the controller.
enum class Overload : uint8_t {
  kNone,
  /// The CPU, ports or log of the shard or of its backups. Other ingress shards could take the load.
  kIngress,
  /// A stage or the sink. Moving an ingress partition adds no capacity, and its replay takes some.
  kDownstream,
};

}  // namespace eagerpipe
