// A blocking client of the admin HTTP API that every node serves. docs/admin-api.md describes the requests.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "access/client_config.h"
#include "base/time.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// For a request that makes a pipeline version. It is longer than the leader waits for the stage nodes.
inline constexpr Duration kPipelineAnswerTimeout = 100s;

/// Thread-safe. Methods throw Error: kUnreachable without an answer, kUnavailable if no controller leads,
/// kAccessDenied, or kBadInput with the server's message if the request is wrong.
class AdminClient {
 public:
  /// `timeout` bounds each HTTP request.
  explicit AdminClient(ClientConfig config, Duration timeout = 3s) : config_(std::move(config)), timeout_(timeout) {}

  const ClientConfig& get_config() const { return config_; }

  nlohmann::json get_json(const std::string& admin_url, const std::string& path) const;
  nlohmann::json post_json(const std::string& admin_url, const std::string& path,
                           const nlohmann::json& arguments = nlohmann::json::object()) const;
  std::string get_bytes(const std::string& admin_url, const std::string& path) const;
  void put_bytes(const std::string& admin_url, const std::string& path, const std::string& body) const;

  /// Posts to /controller/`name` of whichever controller leads, and waits through an election. `answer_timeout` is for
  /// a request that takes the leader longer than the client's timeout.
  nlohmann::json call_controller(const std::string& name, const nlohmann::json& arguments = nlohmann::json::object(),
                                 std::optional<Duration> answer_timeout = std::nullopt) const;

  /// Returns the consumer once the map that lists it is stored; the existing one if `name` exists with that tenant
  /// and owner. An empty `tenant` reads all tenants. A consumer credential manages only those that its tenant owns.
  ConsumerInfo create_consumer(const std::string& name, const std::string& tenant) const;
  std::vector<ConsumerInfo> list_consumers() const;
  void delete_consumer(const std::string& name) const;

 private:
  /// Returns the body of a successful answer.
  std::string send_request(const std::string& method, const std::string& admin_url, const std::string& path,
                           const std::string& body) const;

  ClientConfig config_;
  Duration timeout_;
};

}  // namespace eagerpipe
