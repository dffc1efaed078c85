// What shards and the controllers tell each other about tenants, in each heartbeat and in the leader's answer.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "routing/tenant_info.h"

namespace eagerpipe {

/// One ingress shard's use of a tenant's quota. It repeats while the tenant is active on that shard.
struct TenantDemand {
  std::string tenant;
  /// As in the shard's map, so that a standby keeps the same accounts as the leader.
  TenantQuota quota;
  /// What the shard's token bucket has drawn since the previous report, and its recent mean per second.
  uint64_t drawn_bytes = 0;
  double byte_rate = 0;
  /// The bucket is in debt.
  bool is_limited = false;
  /// The open streams, and the slots that the shard may fill without asking again.
  uint32_t held_slot_count = 0;
  /// The open streams and those that wait to be opened.
  uint32_t needed_slot_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, quota, drawn_bytes, byte_rate, is_limited, held_slot_count, needed_slot_count);
  }
};

/// The leader's answer to a TenantDemand.
struct TenantShare {
  std::string tenant;
  /// The rate at which the shard's bucket may fill.
  double byte_rate = 0;
  /// The streams that the shard may have open, and that all other shards may.
  uint32_t slot_count = 0;
  uint32_t other_slot_count = 0;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(tenant, byte_rate, slot_count, other_slot_count);
  }
};

/// From an ingress or sink shard.
struct TenantReport {
  std::vector<TenantDemand> demands;
  /// For the partitions that the shard leads, and for its disk.
  ErasureProgress erasure;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(demands, erasure);
  }
};

/// Service::kControl, from the leader, in fragments: the answer to a heartbeat that has demands.
struct TenantShares {
  static constexpr uint8_t kType = 20;

  /// By shard index.
  std::vector<std::vector<TenantShare>> shards;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(shards);
  }
};

}  // namespace eagerpipe
