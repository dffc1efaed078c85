#pragma once

#include <map>
#include <string>
#include <vector>

#include "ingress/tenant_limiter.h"
#include "routing/role.h"

namespace eagerpipe {

/// What one ingress shard keeps about a tenant, also while that has no stream there.
struct TenantState {
  /// These count since the start of the process.
  uint64_t received_bytes = 0;
  uint64_t busy_reply_count = 0;
  uint64_t quota_reply_count = 0;
  uint64_t dropped_packet_count = 0;
  TenantLimiter limiter;
};

/// The tenants that one ingress shard has seen, with their quotas of the newest map.
class TenantTable {
 public:
  explicit TenantTable(const ShardContext& context)
      : context_(context), map_subscription_(context.map, [this] { apply_map(); }) {
    apply_map();
  }

  /// The reference stays valid.
  TenantState& get_state(const std::string& tenant);
  const std::map<std::string, TenantState>& get_states() const { return states_; }

  std::vector<TenantDemand> take_demands();
  void apply_shares(const std::vector<TenantShare>& shares);

 private:
  void apply_map();
  void apply_quota(const std::string& tenant, TenantState& state) const;

  const ShardContext& context_;
  size_t shard_count_ = 1;
  std::map<std::string, TenantState> states_;
  MapView::Subscription map_subscription_;
};

}  // namespace eagerpipe
