#include "ingress/tenant_table.h"

#include <algorithm>

namespace eagerpipe {

TenantState& TenantTable::get_state(const std::string& tenant) {
  const auto [state, is_new] = states_.try_emplace(tenant);
  if (is_new) {
    apply_quota(tenant, state->second);
  }
  return state->second;
}

void TenantTable::apply_map() {
  size_t shard_count = 0;
  for (const NodeInfo& node : context_.map.get().nodes) {
    shard_count += node.role == kIngressRole && node.is_running() ? node.shards.size() : 0;
  }
  shard_count_ = std::max<size_t>(shard_count, 1);
  for (auto& [tenant, state] : states_) {
    apply_quota(tenant, state);
  }
}

void TenantTable::apply_quota(const std::string& tenant, TenantState& state) const {
  const TenantInfo* info = context_.map.get().find_tenant(tenant);
  state.limiter.set_quota(info == nullptr ? TenantQuota{} : info->quota, shard_count_, context_.loop.get_time());
}

std::vector<TenantDemand> TenantTable::take_demands() {
  std::vector<TenantDemand> demands;
  for (auto& [tenant, state] : states_) {
    if (std::optional<TenantDemand> demand = state.limiter.take_demand(context_.loop.get_time())) {
      demands.emplace_back(std::move(*demand)).tenant = tenant;
    }
  }
  return demands;
}

void TenantTable::apply_shares(const std::vector<TenantShare>& shares) {
  for (const TenantShare& share : shares) {
    get_state(share.tenant).limiter.apply_share(share, context_.loop.get_time());
  }
}

}  // namespace eagerpipe
