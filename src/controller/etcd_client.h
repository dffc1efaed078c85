#pragma once

#include <memory>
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
  nlohmann::json call(const std::string& path, const nlohmann::json& request, Duration timeout = 700ms);

 private:
  EtcdConfig config_;
  size_t member_index_ = 0;
  std::unique_ptr<httplib::ClientImpl> client_;
};

}  // namespace eagerpipe
