#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "runtime/tls_network.h"

namespace httplib {
class ClientImpl;
}

namespace eagerpipe {

struct EtcdConfig {
  /// The members' client URLs, the preferred one first.
  std::vector<std::string> urls;
  /// For https URLs.
  TlsFiles tls;
};

/// A blocking client of etcd's JSON gateway. Keys and values are base64 there, and 64-bit numbers are strings.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdConfig config);
  ~EtcdClient();

  /// Posts to /v3/`path` of one member. Throws Error (kUnavailable), and then uses the next member for the next call.
  /// It also does so if the member is too old, or in a separate etcd cluster, in which a second controller could lead.
  nlohmann::json call(const std::string& path, const nlohmann::json& request, Duration timeout = 700ms);

 private:
  nlohmann::json send_request(const std::string& path, const nlohmann::json& request, Duration timeout);
  void verify_version(Duration timeout);
  /// Accepts the present member's cluster if it has most members of the configuration, or if no other cluster answers.
  void verify_cluster(const std::string& cluster_id, Duration timeout);
  [[noreturn]] void fail_member(const std::string& message);

  EtcdConfig config_;
  std::string verified_cluster_id_;
  size_t member_index_ = 0;
  /// The members whose version is supported.
  std::set<size_t> verified_member_indexes_;
  std::unique_ptr<httplib::ClientImpl> client_;
};

}  // namespace eagerpipe
