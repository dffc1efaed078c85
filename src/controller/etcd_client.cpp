#include "controller/etcd_client.h"

#include <cstring>

#include <fmt/format.h>
#include <httplib.h>

#include "access/http_client.h"
#include "base/error.h"
#include "base/sigpipe_blocker.h"

namespace eagerpipe {
namespace {

/// The JSON gateway of earlier versions accepts a large map, and then fails every read of it.
constexpr const char* kMinVersion = "3.4.17";

/// Empty for a streamed response.
std::string get_cluster_id(const nlohmann::json& response) {
  return response.value("/header/cluster_id"_json_pointer, "");
}

}  // namespace

EtcdClient::EtcdClient(EtcdConfig config) : config_(std::move(config)) {}

EtcdClient::~EtcdClient() {
  // Closing a TLS connection writes to it.
  const SigpipeBlocker sigpipe_blocker;
  client_.reset();
}

nlohmann::json EtcdClient::call(const std::string& path, const nlohmann::json& request, Duration timeout) {
  if (!verified_member_indexes_.contains(member_index_)) {
    verify_version(timeout);
    verified_member_indexes_.insert(member_index_);
  }
  nlohmann::json body = send_request(path, request, timeout);
  if (const std::string cluster_id = get_cluster_id(body); !cluster_id.empty() && cluster_id != verified_cluster_id_) {
    verify_cluster(cluster_id, timeout);
    verified_cluster_id_ = cluster_id;
  }
  return body;
}

void EtcdClient::verify_version(Duration timeout) {
  const std::string version =
      send_request("maintenance/status", nlohmann::json::object(), timeout).value("version", "");
  if (strverscmp(version.c_str(), kMinVersion) < 0) {
    fail_member(
        fmt::format("etcd at {} has version {:?}, which cannot return a map above 4 MiB; upgrade it to {} or later",
                    config_.urls[member_index_], version, kMinVersion));
  }
}

void EtcdClient::verify_cluster(const std::string& cluster_id, Duration timeout) {
  const auto list_members = [timeout](EtcdClient& client) {
    return client.send_request("cluster/member/list", nlohmann::json::object(), timeout);
  };
  if (2 * list_members(*this)["members"].size() > config_.urls.size()) {
    return;
  }
  for (const std::string& url : config_.urls) {
    std::string other_id;
    try {
      EtcdClient other({{url}, config_.tls});
      other_id = get_cluster_id(list_members(other));
    } catch (const Error&) {
      // If that member starts as another cluster, the controllers refuse that one.
      continue;
    }
    if (other_id != cluster_id) {
      fail_member(
          fmt::format("{} and {} in etcd.urls are separate etcd clusters; stop all members, and start them with "
                      "empty data directories and one --initial-cluster that lists them all",
                      config_.urls[member_index_], url));
    }
  }
}

nlohmann::json EtcdClient::send_request(const std::string& path, const nlohmann::json& request, Duration timeout) {
  const SigpipeBlocker sigpipe_blocker;
  const std::string& url = config_.urls.at(member_index_);
  if (client_ == nullptr) {
    client_ = create_http_client(url, config_.tls);
    client_->set_keep_alive(true);
    // A member without a leader then fails at once instead of blocking.
    client_->set_default_headers({{"Grpc-Metadata-Hasleader", "true"}});
  }
  client_->set_connection_timeout(timeout);
  client_->set_read_timeout(timeout);
  client_->set_write_timeout(timeout);
  const httplib::Result response = client_->Post("/v3/" + path, request.dump(), "application/json");
  if (response && response->status == 200) {
    auto body = nlohmann::json::parse(response->body, nullptr, false);
    if (body.is_object() && !body.contains("error")) {
      return body;
    }
  }
  const std::string cause = response ? response->body : describe_http_error(*client_, response.error());
  fail_member(fmt::format("etcd request {} to {} failed: {}", path, url, cause));
}

void EtcdClient::fail_member(const std::string& message) {
  const SigpipeBlocker sigpipe_blocker;
  client_.reset();
  member_index_ = (member_index_ + 1) % config_.urls.size();
  throw Error(ExitCode::kUnavailable, message);
}

}  // namespace eagerpipe
