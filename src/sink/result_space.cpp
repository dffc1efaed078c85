#include "sink/result_space.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace eagerpipe {
namespace {

/// Retention shrinks from the configured time to 0 between these two fractions.
constexpr double kFullRetentionFraction = 0.4;
constexpr double kNoRetentionFraction = 0.6;
/// Above this fraction, a stream may have kStreamShare times the free space, so that lighter streams continue.
constexpr double kStreamLimitFraction = 0.7;
constexpr double kStreamShare = 0.5;
/// Above this fraction, a tenant may have kTenantShare times the free space, and only if its results are being read.
constexpr double kTenantLimitFraction = 0.8;
constexpr double kTenantShare = 2;
/// A backfill can fill a holder beyond its capacity with unread results. Tenants that are being read then still see
/// up to this fraction as free. They take it from the log's reserve, which keeps room for cursors and trims.
constexpr double kMinFreeFraction = 0.05;
constexpr double kMaxUsedFraction = 1.2;
static_assert(kMaxUsedFraction * static_cast<int>(SpaceLimit::kData) > static_cast<int>(SpaceLimit::kBackfill) &&
              (kMaxUsedFraction + kMinFreeFraction) * static_cast<int>(SpaceLimit::kData) <
                  static_cast<int>(SpaceLimit::kRelease));
/// Any consumer may have stopped, and its tenant then keeps what it has taken. So a tenant sees only a share of the
/// space below its limit as free, and the limits bound the sum over the tenants with less evidence of a running
/// consumer.
struct ReserveLimit {
  double used_fraction;
  double share;
};
constexpr ReserveLimit kCommittingLimit{kMaxUsedFraction, 1.0 / 4};
constexpr ReserveLimit kConnectedLimit{1.175, 1.0 / 32};
constexpr ReserveLimit kDisconnectedLimit{1.15, 1.0 / 32};
/// By SpaceRequest, the fraction that is added to the limits.
constexpr std::array kExtraFractions{-0.05, 0.0, 0.05, 0.1};
/// Three of an exporter's default commit intervals.
constexpr Duration kReadTimeout = 15s;

double compute_used_fraction(const LogUsage& usage) {
  return static_cast<double>(usage.used_bytes) / static_cast<double>(usage.capacity_bytes);
}

double compute_free_fraction(const LogUsage& usage, const TenantAccount& tenant, double extra_fraction, TimePoint now) {
  const double used_fraction = compute_used_fraction(usage);
  const bool is_committing = tenant.commit_time && now - *tenant.commit_time < kReadTimeout;
  const ReserveLimit limit =
      is_committing ? kCommittingLimit : (tenant.are_consumers_connected ? kConnectedLimit : kDisconnectedLimit);
  double free_fraction = std::min(kMinFreeFraction, limit.share * (limit.used_fraction - used_fraction));
  if (is_committing || used_fraction < kTenantLimitFraction) {
    free_fraction = std::max(free_fraction, 1 - used_fraction);
  }
  return free_fraction > 0 ? free_fraction + std::max(extra_fraction, 0.0) : 0;
}

}  // namespace

void TenantAccount::replace_unread_bytes(uint64_t old_bytes, uint64_t new_bytes, TimePoint now) {
  EAGERPIPE_CHECK(old_bytes <= unread_bytes);
  if (unread_bytes == 0 || new_bytes < old_bytes) {
    read_time = now;
  }
  commit_time = new_bytes < old_bytes ? now : commit_time;
  unread_bytes = unread_bytes - old_bytes + new_bytes;
}

bool TenantAccount::is_being_read(TimePoint now) const {
  return !consumer_ids.empty() && (unread_bytes == 0 || now - read_time < kReadTimeout);
}

TenantAccount& TenantAccounts::get_account(const std::string& tenant) {
  const auto [position, is_new] = accounts_.try_emplace(tenant);
  if (is_new) {
    assign_consumers(tenant, position->second);
  }
  return position->second;
}

bool TenantAccounts::mark_deleted_tenants(const std::vector<TenantInfo>& tenants) {
  const uint64_t previous_version = std::exchange(deletion_version_, find_last_deletion_version(tenants));
  for (const TenantInfo& tenant : tenants) {
    if (tenant.deletion_version > previous_version) {
      get_account(tenant.name).is_deleted = true;
    }
  }
  return deletion_version_ > previous_version;
}

bool TenantAccounts::set_consumers(const std::vector<ConsumerInfo>& consumers) {
  if (consumers == consumers_) {
    return false;
  }
  consumers_ = consumers;
  consumer_tenants_.clear();
  consumer_ids_by_tenant_.clear();
  for (const ConsumerInfo& consumer : consumers_) {
    consumer_tenants_[consumer.id] = consumer.tenant;
    consumer_ids_by_tenant_[consumer.tenant].push_back(consumer.id);
  }
  for (auto& [tenant, account] : accounts_) {
    assign_consumers(tenant, account);
  }
  return true;
}

void TenantAccounts::set_connected(uint64_t consumer_id, bool is_connected) {
  if (is_connected) {
    connected_consumer_ids_.insert(consumer_id);
  } else {
    connected_consumer_ids_.erase(consumer_id);
  }
  const auto tenant = consumer_tenants_.find(consumer_id);
  if (tenant == consumer_tenants_.end()) {
    return;
  }
  const auto [first, end] =
      tenant->second.empty() ? std::pair(accounts_.begin(), accounts_.end()) : accounts_.equal_range(tenant->second);
  std::for_each(first, end, [this](auto& entry) { update_connection_state(entry.second); });
}

void TenantAccounts::update_connection_state(TenantAccount& account) const {
  account.are_consumers_connected =
      std::ranges::all_of(account.consumer_ids, [this](uint64_t id) { return connected_consumer_ids_.contains(id); });
}

void TenantAccounts::assign_consumers(const std::string& tenant, TenantAccount& account) const {
  account.consumer_ids.clear();
  for (const std::string& name : std::set<std::string>{"", tenant}) {
    if (const auto ids = consumer_ids_by_tenant_.find(name); ids != consumer_ids_by_tenant_.end()) {
      account.consumer_ids.insert(account.consumer_ids.end(), ids->second.begin(), ids->second.end());
    }
  }
  update_connection_state(account);
}

SpaceShortage find_space_shortage(const LogUsage& usage, const TenantAccount& tenant, uint64_t stream_bytes,
                                  SpaceRequest request, TimePoint now) {
  const double extra_fraction = kExtraFractions[static_cast<size_t>(request)];
  const double used_fraction = compute_used_fraction(usage) - extra_fraction;
  if (used_fraction < kStreamLimitFraction) {
    return SpaceShortage::kNone;
  }
  if (!tenant.is_being_read(now)) {
    return used_fraction < kTenantLimitFraction ? SpaceShortage::kNone : SpaceShortage::kTenant;
  }
  const double free_bytes =
      compute_free_fraction(usage, tenant, extra_fraction, now) * static_cast<double>(usage.capacity_bytes);
  if (used_fraction >= kTenantLimitFraction &&
      static_cast<double>(tenant.unread_bytes + tenant.unfinished_bytes) >= kTenantShare * free_bytes) {
    return SpaceShortage::kTenant;
  }
  return static_cast<double>(stream_bytes) < kStreamShare * free_bytes ? SpaceShortage::kNone : SpaceShortage::kStream;
}

bool is_line_too_large(const LogUsage& usage, const TenantAccount& tenant, uint64_t stream_bytes, TimePoint now) {
  // A holder has about as many of the tenant's results in backups as this shard has in its own partitions.
  const uint64_t other_bytes = 2 * (tenant.unread_bytes + tenant.unfinished_bytes - stream_bytes);
  const LogUsage remainder{usage.used_bytes - std::min(usage.used_bytes, other_bytes), usage.capacity_bytes};
  return tenant.is_being_read(now) &&
         find_space_shortage(remainder,
                             {.consumer_ids = tenant.consumer_ids,
                              .commit_time = tenant.commit_time,
                              .are_consumers_connected = tenant.are_consumers_connected},
                             stream_bytes, SpaceRequest::kFinishLine, now) != SpaceShortage::kNone;
}

SpaceClass choose_space_class(const LogUsage& usage) {
  return compute_used_fraction(usage) < kTenantLimitFraction ? SpaceClass::kData : SpaceClass::kRelease;
}

bool is_space_needed(const LogUsage& usage) {
  return compute_used_fraction(usage) > kFullRetentionFraction;
}

bool is_space_short(const LogUsage& usage) {
  return compute_used_fraction(usage) >= kNoRetentionFraction;
}

Duration scale_retention(Duration retention, const LogUsage& usage) {
  const double remainder = std::clamp(
      (kNoRetentionFraction - compute_used_fraction(usage)) / (kNoRetentionFraction - kFullRetentionFraction), 0.0,
      1.0);
  // The cube resolves the seconds for which a busy log can keep results, and also the hours of a long retention.
  return std::chrono::duration_cast<Duration>(retention * (remainder * remainder * remainder));
}

}  // namespace eagerpipe
