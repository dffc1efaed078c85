#include "cluster/ingress_client.h"

#include <algorithm>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/cluster_status.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using std::chrono::steady_clock;

/// A failover ends within this time (P3).
constexpr Duration kProgressTimeout = 10s;
constexpr Duration kRetryInterval = 100ms;

/// Returns the answers of the shards that lead a partition of the request, the newest map first.
std::vector<IngressAnswer> call_primaries(const AdminClient& client, const std::string& request, json arguments) {
  arguments["with_partitions"] = true;
  std::vector<IngressAnswer> answers;
  const json summary = fetch_map_summary(client);
  for (const json& node : summary["nodes"]) {
    if (node["role"] != kIngressRole || (node["state"] != "up" && node["state"] != "draining")) {
      continue;
    }
    try {
      for (json& answer : client.post_json(node["admin_url"], "/shards/" + request, arguments)) {
        if (!answer.is_null() && !answer.at("partitions").empty()) {
          answers.push_back({node["admin_url"], std::move(answer)});
        }
      }
    } catch (const Error& error) {
      // Its partitions have no answer until they have another primary.
      if (error.get_exit_code() != ExitCode::kUnreachable && error.get_exit_code() != ExitCode::kUnavailable) {
        throw;
      }
    }
  }
  std::ranges::sort(answers, std::greater(),
                    [](const IngressAnswer& answer) { return answer.body["map_version"].get<uint64_t>(); });
  return answers;
}

/// Calls `attempt` until it returns true. Returns false after kProgressTimeout.
bool retry_until_true(const std::function<bool()>& attempt) {
  for (const auto deadline = steady_clock::now() + kProgressTimeout; !attempt();) {
    if (steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

}  // namespace

void IngressListing::require_complete() const {
  if (missing_partition_count > 0) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("the list is incomplete: {} ingress partitions are unavailable; see `eagerpipe status`",
                            missing_partition_count == SIZE_MAX ? "all" : std::to_string(missing_partition_count)));
  }
}

IngressListing list_ingress_items(const AdminClient& client, const std::string& request) {
  IngressListing listing{.missing_partition_count = SIZE_MAX};
  std::set<size_t> listed_partitions;
  const auto list_next_pages = [&] {
    const size_t previous_count = listing.missing_partition_count;
    for (auto& [admin_url, page] : call_primaries(client, request, {{"skipped_partitions", listed_partitions}})) {
      for (json& item : page["answer"]) {
        if (!listed_partitions.contains(item["partition"].get<size_t>())) {
          listing.items.push_back(std::move(item));
        }
      }
      for (const size_t partition : page["partitions"]) {
        listed_partitions.insert(partition);
      }
      listing.missing_partition_count = page["partition_count"].get<size_t>() - listed_partitions.size();
    }
    return listing.missing_partition_count < previous_count;
  };
  while (listing.missing_partition_count > 0 && retry_until_true(list_next_pages)) {
  }
  std::ranges::stable_sort(listing.items, {},
                           [](const json& item) { return std::tie(item["tenant"], item["name"], item["generation"]); });
  return listing;
}

IngressAnswer call_ingress_primary(const AdminClient& client, const std::string& request, const json& arguments) {
  std::vector<IngressAnswer> answers;
  if (!retry_until_true([&] { return !(answers = call_primaries(client, request, arguments)).empty(); })) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("the ingress partition of stream {:?} is unavailable; see `eagerpipe status`",
                            arguments.at("name").get<std::string>()));
  }
  return {answers.front().admin_url, std::move(answers.front().body["answer"])};
}

json commit_ingress_request(const AdminClient& client, const std::string& request, const json& arguments) {
  json first_answer;
  const auto is_committed = [&] {
    const json answer = call_ingress_primary(client, request, arguments).body;
    first_answer = first_answer.is_null() ? answer : first_answer;
    return answer.value("is_committed", true);
  };
  std::string cause = "the request is not committed";
  try {
    if (retry_until_true(is_committed)) {
      return first_answer;
    }
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kUnavailable && first_answer.is_null()) {
      throw;
    }
    cause = error.what();
  }
  throw Error(ExitCode::kUnavailable, cause + "; the command may still take effect, and can be run again");
}

}  // namespace eagerpipe
