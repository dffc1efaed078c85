#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/tenant_messages.h"

namespace eagerpipe {

/// Divides each tenant's quotas among the ingress shards by their demands. Every controller runs one on the heartbeats,
/// so a new leader continues the accounts. See journal/tenants.md.
///
/// The rate is a token bucket for the cluster. Its balance sets a target rate, of which each shard may take what the
/// others leave, so the mean is exact although the reports are late. Streams need a slot, which is granted only once.
class QuotaAllocator {
 public:
  /// `reports` are those of one heartbeat of the process `incarnation`. The result is empty if they have no demand.
  TenantShares allocate_shares(uint64_t incarnation, const std::vector<TenantReport>& reports, TimePoint now);

 private:
  /// A process and a shard index.
  using ShardKey = std::pair<uint64_t, size_t>;

  /// One shard's part of an account, or the sum of several.
  struct Usage {
    /// Of the shards that are not limited.
    double unlimited_byte_rate = 0;
    int64_t limited_shard_count = 0;
    int64_t slot_count = 0;

    void add_usage(const Usage& other, int sign);
  };

  struct Account {
    double balance_bytes = 0;
    TimePoint balance_time;
    TimePoint expiry_check_time;
    Usage total;
    /// With the time of each one's latest report.
    std::map<ShardKey, std::pair<Usage, TimePoint>> shards;

    void remove_silent_shards(TimePoint now);
  };

  TenantShare allocate_share(ShardKey shard, const TenantDemand& demand, TimePoint now);

  std::map<std::string, Account> accounts_;
};

}  // namespace eagerpipe
