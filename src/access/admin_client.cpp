#include "access/admin_client.h"

#include <thread>

#include <fmt/core.h>
#include <httplib.h>

#include "access/http_client.h"
#include "base/error.h"
#include "base/sigpipe_blocker.h"
#include "routing/consumer_access.h"

namespace eagerpipe {
namespace {

/// Longer than an election after the loss of the leader and its etcd member.
constexpr Duration kElectionTimeout = 10s;
constexpr Duration kRetryDelay = 50ms;

/// The leader's refusals use the same words.
constexpr std::string_view kPossibleEffectNote = "may have taken effect";

/// The server may have received the whole request.
struct UnansweredRequest : Error {
  using Error::Error;
};

ExitCode to_exit_code(int http_status) {
  switch (http_status) {
    case 400:
    case 404:
      return ExitCode::kBadInput;
    case 401:
    case 403:
      return ExitCode::kAccessDenied;
    case 503:
      return ExitCode::kUnavailable;
    default:
      return ExitCode::kFailure;
  }
}

/// One client for each way to `url`.
std::vector<std::unique_ptr<httplib::ClientImpl>> create_http_clients(const ClientConfig& config,
                                                                      const std::string& url) {
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients;
  if (config.proxies.empty()) {
    clients.push_back(create_http_client(url, {.authority = config.ca_file}));
  }
  for (const Address& proxy : config.proxies) {
    for (const std::string& host : resolve_address(proxy).all_hosts) {
      clients.push_back(create_proxied_http_client(url, {host, proxy.tcp_port}, config.ca_file));
    }
  }
  return clients;
}

void check_status(const httplib::Response& response, const std::string& url) {
  if (response.status != 200) {
    const auto body = nlohmann::json::parse(response.body, nullptr, false);
    throw Error(to_exit_code(response.status), body.contains("error")
                                                   ? body["error"].get<std::string>()
                                                   : fmt::format("{}: HTTP status {}", url, response.status));
  }
}

nlohmann::json parse_body(const std::string& text, const std::string& url) {
  auto body = nlohmann::json::parse(text, nullptr, false);
  if (body.is_discarded()) {
    throw Error(ExitCode::kFailure, fmt::format("{}: the answer is not JSON", url));
  }
  return body;
}

ConsumerInfo parse_consumer(const nlohmann::json& consumer) {
  return {.id = consumer.at("id"),
          .name = consumer.at("name"),
          .tenant = consumer.at("tenant"),
          .is_tenant_owned = consumer.at("owner") == kTenantOwner};
}

}  // namespace

nlohmann::json AdminClient::get_json(const std::string& admin_url, const std::string& path) const {
  return parse_body(get_bytes(admin_url, path), admin_url + path);
}

nlohmann::json AdminClient::post_json(const std::string& admin_url, const std::string& path,
                                      const nlohmann::json& arguments) const {
  return parse_body(send_request("POST", admin_url, path, arguments.is_null() ? "{}" : arguments.dump()),
                    admin_url + path);
}

std::string AdminClient::get_bytes(const std::string& admin_url, const std::string& path) const {
  return send_request("GET", admin_url, path, "");
}

void AdminClient::put_bytes(const std::string& admin_url, const std::string& path, const std::string& body) const {
  send_request("PUT", admin_url, path, body);
}

std::string AdminClient::send_request(const std::string& method, const std::string& admin_url, const std::string& path,
                                      const std::string& body) const {
  const SigpipeBlocker sigpipe_blocker;
  const bool has_admin_credential = config_.credentials.contains(CredentialKind::kAdmin);
  std::string failure = "no name of `proxy` can be resolved";
  for (const auto& client : create_http_clients(config_, admin_url)) {
    client->set_connection_timeout(timeout_);
    client->set_read_timeout(timeout_);
    client->set_write_timeout(timeout_);
    client->set_bearer_token_auth(
        config_.get_credential(has_admin_credential ? CredentialKind::kAdmin : CredentialKind::kConsumer));
    httplib::Result response = method == "GET"   ? client->Get(path)
                               : method == "PUT" ? client->Put(path, body, "application/octet-stream")
                                                 : client->Post(path, body, "application/json");
    if (response) {
      check_status(*response, admin_url + path);
      return std::move(response->body);
    }
    failure = describe_http_error(*client, response.error());
    if (response.error() == httplib::Error::Read) {
      throw UnansweredRequest(ExitCode::kUnreachable, fmt::format("no answer from {}: {}", admin_url, failure));
    }
  }
  throw Error(ExitCode::kUnreachable, fmt::format("no answer from {}{}: {}", admin_url,
                                                  config_.proxies.empty() ? "" : " behind the proxy", failure));
}

nlohmann::json AdminClient::call_controller(const std::string& name, const nlohmann::json& arguments,
                                            std::optional<Duration> answer_timeout) const {
  if (config_.controller_urls.empty()) {
    throw Error(ExitCode::kBadConfiguration, "the client configuration has no controller_urls");
  }
  const auto deadline = std::chrono::steady_clock::now() + kElectionTimeout;
  const bool is_edit = name != "status" && !name.starts_with("list_");
  bool may_have_effect = false;
  const auto make_error = [&](ExitCode code, const std::string& message) {
    return Error(code,
                 is_edit && may_have_effect ? fmt::format("{}; an attempt {}", message, kPossibleEffectNote) : message);
  };
  while (true) {
    std::string refusal;
    std::string failure;
    for (const std::string& url : config_.controller_urls) {
      try {
        if (answer_timeout) {
          // A controller that is paused or cut off then costs only the short timeout.
          post_json(url, "/controller/status");
        }
        return AdminClient(config_, answer_timeout.value_or(timeout_)).post_json(url, "/controller/" + name, arguments);
      } catch (const Error& error) {
        if (error.get_exit_code() != ExitCode::kUnavailable && error.get_exit_code() != ExitCode::kUnreachable) {
          throw make_error(error.get_exit_code(), error.what());
        }
        may_have_effect |= dynamic_cast<const UnansweredRequest*>(&error) != nullptr ||
                           std::string_view(error.what()).ends_with(kPossibleEffectNote);
        std::string& message = error.get_exit_code() == ExitCode::kUnavailable ? refusal : failure;
        if (message.find(error.what()) == std::string::npos) {
          message += (message.empty() ? "" : "; ") + std::string(error.what());
        }
      }
    }
    if (refusal.empty()) {
      throw make_error(ExitCode::kUnreachable, fmt::format("no controller is reachable ({})", failure));
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw make_error(ExitCode::kUnavailable,
                       fmt::format("no controller leads, or the leader is not ready ({})", refusal));
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

ConsumerInfo AdminClient::create_consumer(const std::string& name, const std::string& tenant) const {
  return parse_consumer(call_controller("create_consumer", {{"name", name}, {"tenant", tenant}}));
}

std::vector<ConsumerInfo> AdminClient::list_consumers() const {
  std::vector<ConsumerInfo> consumers;
  for (const nlohmann::json& consumer : call_controller("list_consumers")) {
    consumers.push_back(parse_consumer(consumer));
  }
  return consumers;
}

void AdminClient::delete_consumer(const std::string& name) const {
  call_controller("delete_consumer", {{"name", name}});
}

}  // namespace eagerpipe
