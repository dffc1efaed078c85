#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "routing/tenant_info.h"

namespace eagerpipe {

/// The tenants whose packets leave an archive before its own limits say so.
class RetentionPolicy {
 public:
  RetentionPolicy() = default;
  explicit RetentionPolicy(const std::vector<TenantInfo>& tenants) {
    for (const TenantInfo& tenant : tenants) {
      if (const int64_t retention_s = tenant.quota.packet_retention_s; tenant.is_deleted() || retention_s > 0) {
        retentions_s_.emplace_hint(retentions_s_.end(), tenant.name, tenant.is_deleted() ? kDeleted : retention_s);
        min_retention_s_ = tenant.is_deleted() ? min_retention_s_ : std::min(min_retention_s_, retention_s);
      }
    }
  }

  bool is_deleted(const std::string& tenant) const { return find_expiry_time_s(tenant, 0) == INT64_MAX; }
  /// The tenant's chunks that were stored before the result have expired at `time_s`.
  int64_t find_expiry_time_s(const std::string& tenant, int64_t time_s) const {
    const auto retention = retentions_s_.find(tenant);
    if (retention == retentions_s_.end()) {
      return INT64_MIN;
    }
    return retention->second == kDeleted ? INT64_MAX : time_s - retention->second;
  }
  /// These two are of the tenants that are not deleted.
  bool has_retention() const { return min_retention_s_ != INT64_MAX; }
  int64_t get_min_retention_s() const { return min_retention_s_; }

 private:
  static constexpr int64_t kDeleted = -1;

  std::map<std::string, int64_t> retentions_s_;
  int64_t min_retention_s_ = INT64_MAX;
};

}  // namespace eagerpipe
