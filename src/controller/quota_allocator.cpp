#include "controller/quota_allocator.h"

#include <algorithm>

namespace eagerpipe {
namespace {

/// The balance is at most the quota of this time, and is spent or repaid over the second one. That is several times the
/// delay of a report and its answer, so the target does not oscillate.
constexpr Duration kBurstTime = 500ms;
constexpr Duration kRepaymentTime = 1s;
/// A shard that has not reported a tenant for this long has failed, or has none of its streams.
constexpr Duration kReportLifetime = 1s;

}  // namespace

void QuotaAllocator::Usage::add_usage(const Usage& other, int sign) {
  unlimited_byte_rate += sign * other.unlimited_byte_rate;
  limited_shard_count += sign * other.limited_shard_count;
  slot_count += sign * other.slot_count;
}

void QuotaAllocator::Account::remove_silent_shards(TimePoint now) {
  if (now < expiry_check_time) {
    return;
  }
  expiry_check_time = now + kReportLifetime;
  std::erase_if(shards, [now](const auto& shard) { return now - shard.second.second > kReportLifetime; });
  total = {};
  for (const auto& [key, shard] : shards) {
    total.add_usage(shard.first, 1);
  }
}

TenantShares QuotaAllocator::allocate_shares(uint64_t incarnation, const std::vector<TenantReport>& reports,
                                             TimePoint now) {
  TenantShares shares;
  for (size_t index = 0; index < reports.size(); ++index) {
    for (const TenantDemand& demand : reports[index].demands) {
      shares.shards.resize(reports.size());
      shares.shards[index].push_back(allocate_share({incarnation, index}, demand, now));
    }
  }
  return shares;
}

TenantShare QuotaAllocator::allocate_share(ShardKey shard, const TenantDemand& demand, TimePoint now) {
  const auto quota_rate = static_cast<double>(demand.quota.byte_rate);
  const double max_balance_bytes = quota_rate * to_seconds(kBurstTime);
  Account& account = accounts_.try_emplace(demand.tenant, Account{max_balance_bytes, now}).first->second;
  account.remove_silent_shards(now);
  const Duration elapsed_time = now - std::exchange(account.balance_time, now);
  account.balance_bytes =
      std::min(account.balance_bytes + quota_rate * to_seconds(elapsed_time) - static_cast<double>(demand.drawn_bytes),
               max_balance_bytes);
  const double target_rate = std::max(quota_rate + account.balance_bytes / to_seconds(kRepaymentTime), 0.0);

  auto& [usage, report_time] = account.shards[shard];
  account.total.add_usage(usage, -1);
  const Usage others = account.total;
  const int64_t free_slot_count = std::max<int64_t>(demand.quota.stream_count - others.slot_count, 0);
  const auto slot_count = static_cast<uint32_t>(std::min<int64_t>(demand.needed_slot_count, free_slot_count));
  usage = {demand.is_limited ? 0 : demand.byte_rate, demand.is_limited ? 1 : 0,
           std::max(slot_count, demand.held_slot_count)};
  report_time = now;
  account.total.add_usage(usage, 1);

  const double remaining_rate =
      (target_rate - others.unlimited_byte_rate) / static_cast<double>(others.limited_shard_count + 1);
  return {demand.tenant, std::max(remaining_rate, target_rate / static_cast<double>(account.shards.size())), slot_count,
          static_cast<uint32_t>(others.slot_count)};
}

}  // namespace eagerpipe
