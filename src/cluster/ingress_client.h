// Administrative requests to the primaries of ingress partitions. Each waits through a failover or a partition move.
#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "access/admin_client.h"

namespace eagerpipe {

struct IngressListing {
  /// In order of tenant, name and generation.
  std::vector<nlohmann::json> items;
  /// The partitions for which no primary has answered; SIZE_MAX for all.
  size_t missing_partition_count = 0;

  /// Throws Error (kUnavailable) if items may be missing.
  void require_complete() const;
};

/// Returns the items of `request`, "streams" or "quarantines", from every partition.
IngressListing list_ingress_items(const AdminClient& client, const std::string& request);

struct IngressAnswer {
  std::string admin_url;
  nlohmann::json body;
};

/// Sends `request` to the primary of the stream with the `tenant` and `name` in `arguments`. Throws Error
/// (kUnavailable) if it has none.
IngressAnswer call_ingress_primary(const AdminClient& client, const std::string& request,
                                   const nlohmann::json& arguments);

/// The same for a request that changes the stream, which it repeats until that is committed. Returns the first answer.
nlohmann::json commit_ingress_request(const AdminClient& client, const std::string& request,
                                      const nlohmann::json& arguments);

}  // namespace eagerpipe
