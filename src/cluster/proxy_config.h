#pragma once

#include <string>
#include <vector>

#include "routing/cluster_map.h"

namespace eagerpipe {

/// A configuration for HAProxy 2.4 or later that listens on `bind_addresses`. It routes by the TLS server name to the
/// ingress and sink shards of `map` and to the controllers' admin API, and closes any other connection. The failure or
/// restart of a node does not change it. Its workers get `user_id` as their user and group, unless that is 0. Throws
/// Error (kBadConfiguration) for a host that the file cannot express.
std::string format_haproxy_config(const ClusterMap& map, const std::vector<Address>& bind_addresses, uint32_t user_id);

}  // namespace eagerpipe
