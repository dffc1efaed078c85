#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "stages/classification/indicator_set.h"

namespace eagerpipe {

struct NamedIndicatorSet {
  /// Empty if it applies to all tenants.
  std::string tenant;
  std::string name;
  std::shared_ptr<const IndicatorSet> set;
};

/// The sets that apply to one tenant's streams. A name has up to two: the tenant's own, and that of all tenants.
using TenantIndicators = absl::flat_hash_map<std::string, std::vector<std::shared_ptr<const IndicatorSet>>>;

/// By tenant. The empty name has those of any other tenant.
inline absl::flat_hash_map<std::string, TenantIndicators> group_indicators_by_tenant(
    const std::vector<NamedIndicatorSet>& sets) {
  absl::flat_hash_map<std::string, TenantIndicators> groups{{"", {}}};
  for (const NamedIndicatorSet& entry : sets) {
    if (entry.tenant.empty()) {
      groups[""][entry.name].push_back(entry.set);
    }
  }
  const TenantIndicators common = groups[""];
  for (const NamedIndicatorSet& entry : sets) {
    if (!entry.tenant.empty()) {
      groups.try_emplace(entry.tenant, common).first->second[entry.name].push_back(entry.set);
    }
  }
  return groups;
}

}  // namespace eagerpipe
