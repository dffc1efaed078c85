#include "cluster/unread_results.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "routing/cluster_map.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr double kEarlyWarningFraction = 0.5;
/// A tenant is named if it has this fraction of the largest tenant's unread results, and all together this fraction of
/// one log.
constexpr double kMinNamedFraction = 0.1;
constexpr double kCopyCount = 2;

struct UnreadResults {
  std::string tenant;
  double log_bytes = 0;
  bool is_being_read = true;
  std::map<std::string, uint64_t> bytes_by_consumer;
};

std::string describe_cause(const UnreadResults& results) {
  if (results.bytes_by_consumer.empty()) {
    return fmt::format("tenant {} has no consumer, so its results stay in the sink and take {:.0f} MB", results.tenant,
                       results.log_bytes / 1e6);
  }
  const auto& [consumer, byte_count] =
      *std::ranges::max_element(results.bytes_by_consumer, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("consumer {} {} and has not read {} bytes of tenant {}", consumer,
                     results.is_being_read ? "lags" : "has stopped", byte_count, results.tenant);
}

}  // namespace

std::vector<std::string> describe_unread_results(const ClusterSnapshot& snapshot, bool is_log_nearly_full) {
  std::map<std::string, UnreadResults> results_by_tenant;
  double stalled_bytes = 0;
  double total_capacity_bytes = 0;
  size_t shard_count = 0;
  bool is_warning_due = is_log_nearly_full;
  for (const auto& [name, status] : snapshot.statuses) {
    for (const json& shard : status["role"] == kSinkRole ? status["shards"] : json()) {
      if (!shard["role"].contains("tenants")) {
        continue;
      }
      double shard_stalled_bytes = 0;
      for (const json& tenant : shard["role"]["tenants"]) {
        UnreadResults& results = results_by_tenant[tenant["name"]];
        const double log_bytes = tenant["unread_log_bytes"];
        results.tenant = tenant["name"];
        results.log_bytes += log_bytes;
        results.is_being_read &= tenant["is_being_read"].get<bool>();
        shard_stalled_bytes += tenant["is_being_read"] ? 0 : log_bytes;
        for (const auto& [consumer, byte_count] : tenant["unread_bytes_by_consumer"].items()) {
          results.bytes_by_consumer[consumer] += byte_count.get<uint64_t>();
        }
      }
      const double capacity_bytes = shard["log"]["capacity_bytes"];
      is_warning_due |= shard_stalled_bytes > kEarlyWarningFraction * capacity_bytes;
      stalled_bytes += shard_stalled_bytes;
      total_capacity_bytes += capacity_bytes;
      ++shard_count;
    }
  }
  is_warning_due |= kCopyCount * stalled_bytes > kEarlyWarningFraction * total_capacity_bytes;

  std::vector<UnreadResults> candidates;
  for (auto& [tenant, results] : results_by_tenant) {
    if (is_warning_due && (is_log_nearly_full || !results.is_being_read)) {
      candidates.push_back(std::move(results));
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), &UnreadResults::log_bytes);
  std::vector<std::string> causes;
  double total_bytes = 0;
  for (const UnreadResults& results : candidates) {
    total_bytes += results.log_bytes;
    if (results.log_bytes >= kMinNamedFraction * candidates.front().log_bytes) {
      causes.push_back(describe_cause(results));
    }
  }
  // Otherwise something else fills the log, and no consumer is at fault.
  const bool are_results_large = total_bytes * shard_count >= kMinNamedFraction * total_capacity_bytes;
  return are_results_large ? causes : std::vector<std::string>();
}

}  // namespace eagerpipe
