#include "controller/etcd_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include "access/http_client.h"
#include "base/error.h"
#include "base/sigpipe_blocker.h"

namespace eagerpipe {

EtcdClient::EtcdClient(EtcdConfig config) : config_(std::move(config)) {}

EtcdClient::~EtcdClient() {
  // Closing a TLS connection writes to it.
  const SigpipeBlocker sigpipe_blocker;
  client_.reset();
}

nlohmann::json EtcdClient::call(const std::string& path, const nlohmann::json& request, Duration timeout) {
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
  client_.reset();
  member_index_ = (member_index_ + 1) % config_.urls.size();
  throw Error(ExitCode::kUnavailable, fmt::format("etcd request {} to {} failed: {}", path, url, cause));
}

}  // namespace eagerpipe
