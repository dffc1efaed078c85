#include "node/admin_server.h"

#include <fmt/core.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include "controller/map_edits.h"
#include "node/map_description.h"
#include "node/metrics.h"

namespace eagerpipe {
namespace {

using httplib::Request;
using httplib::Response;
using nlohmann::json;

constexpr size_t kThreadCount = 4;
constexpr Duration kSocketTimeout = 2s;
/// A pipeline with its rules and model.
constexpr size_t kMaxBodyBytes = 64U << 20;
constexpr int kMaxBodyDepth = 16;

void set_json(Response& response, const json& body, int status = 200) {
  response.status = status;
  response.set_content(body.dump(-1, ' ', false, json::error_handler_t::replace), "application/json");
}

void answer_exception(const Request& /*request*/, Response& response, const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const Error& error) {
    const ExitCode code = error.get_exit_code();
    set_json(response, {{"error", error.what()}},
             code == ExitCode::kAccessDenied ? 403 : (code == ExitCode::kUnavailable ? 503 : 400));
  } catch (const std::exception& error) {
    set_json(response, {{"error", error.what()}}, 400);
  }
}

json parse_arguments(const Request& request) {
  const auto limit_depth = [](int depth, json::parse_event_t /*event*/, json& /*value*/) {
    if (depth > kMaxBodyDepth) {
      throw Error(ExitCode::kBadInput, fmt::format("the body is nested deeper than {}", kMaxBodyDepth));
    }
    return true;
  };
  return request.body.empty() ? json::object() : json::parse(request.body, limit_depth);
}

std::unique_ptr<httplib::Server> create_server(const NodeConfig& config) {
  auto server = config.has_tls() ? std::make_unique<httplib::SSLServer>(config.tls.certificate.c_str(),
                                                                        config.tls.private_key.c_str())
                                 : std::make_unique<httplib::Server>();
  server->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  // The default, SO_REUSEPORT, would let two nodes share one address.
  server->set_socket_options([](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    setsockopt(socket, IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof is_enabled);
  });
  // An open connection occupies a thread.
  server->set_keep_alive_max_count(1);
  server->set_keep_alive_timeout(std::chrono::duration_cast<std::chrono::seconds>(kSocketTimeout).count());
  server->set_read_timeout(kSocketTimeout);
  server->set_tcp_nodelay(true);
  server->set_payload_max_length(kMaxBodyBytes);
  server->set_exception_handler(answer_exception);
  return server;
}

/// Empty if the controller's own etcd member, the first of its list, takes part in a quorum and accepts writes.
std::string find_etcd_error(const EtcdConfig& config) {
  try {
    EtcdClient client(config);
    client.call("kv/range", {{"key", "AA=="}});
    // Under an alarm, etcd still answers reads and renews leases.
    const json errors = client.call("maintenance/status", json::object()).value("errors", json::array());
    return errors.empty() ? "" : fmt::format("etcd at {} cannot store the map: {}", config.urls.front(), errors.dump());
  } catch (const Error& error) {
    return error.what();
  }
}

json describe_control_plane(Node& node) {
  json control_plane = json::object();
  if (node.get_config().role == kControllerRole) {
    control_plane["is_etcd_healthy"] = find_etcd_error(node.get_config().etcd).empty();
    try {
      control_plane["leader"] = node.call_controller("status", json::object(), {.kind = CredentialKind::kAdmin});
      control_plane["summary"] = summarize_map(*node.get_map());
    } catch (const Error&) {
      // This controller does not lead.
      control_plane.erase("leader");
    }
  }
  return control_plane;
}

}  // namespace

AdminServer::AdminServer(Node& node)
    : node_(node), authority_(node.get_config().cluster.secret), server_(create_server(node.get_config())) {
  add_public_routes();
  add_admin_routes();
  const Address& address = node.get_config().admin_bind_address;
  if (!is_local_address(resolve_address({address.host, 0}))) {
    spdlog::warn("no interface has the address {} of admin.bind", address.host);
  }
  if (!server_->bind_to_port(address.host, address.tcp_port)) {
    throw Error(ExitCode::kFailure, fmt::format("cannot listen on admin.bind {}", format_address(address)));
  }
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  // Until then `stop` has no effect.
  while (!server_->is_running()) {
    std::this_thread::sleep_for(1ms);
  }
}

AdminServer::~AdminServer() {
  server_->stop();
  thread_.join();
}

PeerIdentity AdminServer::authenticate(const Request& request) {
  const std::string header = request.get_header_value("Authorization");
  return authority_.verify(header.substr(header.find(' ') + 1), *node_.get_map());
}

void AdminServer::add_public_routes() {
  server_->Get("/healthz", [this](const Request& /*request*/, Response& response) {
    node_.get_status();
    set_json(response, {{"is_alive", true}});
  });
  server_->Get("/readyz", [this](const Request& /*request*/, Response& response) {
    const json status = node_.get_status();
    if (!status["is_ready"]) {
      throw Error(ExitCode::kUnavailable, "the cluster map does not list this process as up");
    }
    for (const json& shard : status["shards"]) {
      if (const std::string error = shard["log"].is_null() ? "" : shard["log"]["disk_error"]; !error.empty()) {
        throw Error(ExitCode::kUnavailable, error);
      }
    }
    set_json(response, {{"is_ready", true}});
  });
  server_->Get("/metrics", [this](const Request& /*request*/, Response& response) {
    response.set_content(format_metrics(node_.get_status(), describe_control_plane(node_)),
                         "text/plain; version=0.0.4");
  });
}

void AdminServer::add_admin_routes() {
  const auto for_administrator = [this](auto answer) {
    return [this, answer](const Request& request, Response& response) {
      require_administrator(authenticate(request));
      set_json(response, answer(request));
    };
  };
  server_->Get("/status", for_administrator([this](const Request& /*request*/) { return node_.get_status(); }));
  server_->Get("/summary",
               for_administrator([this](const Request& /*request*/) { return summarize_map(*node_.get_map()); }));
  server_->Get("/map",
               for_administrator([this](const Request& /*request*/) { return describe_map(*node_.get_map()); }));
  server_->Post(R"(/shards/(\w{1,64}))", for_administrator([this](const Request& request) {
                  if (request.matches[1] == "set_cost_factor" && !has_emulator()) {
                    throw Error(ExitCode::kBadInput, "set_cost_factor is a fault, which needs an [emulator] table");
                  }
                  return node_.call_roles(request.matches[1], parse_arguments(request));
                }));
  if (node_.get_config().role == kControllerRole) {
    server_->Get("/etcd", for_administrator([this](const Request& /*request*/) {
                   return json{{"problem", find_etcd_error(node_.get_config().etcd)}};
                 }));
  }
  server_->Post(R"(/controller/(\w{1,64}))", [this](const Request& request, Response& response) {
    const PeerIdentity caller = authenticate(request);
    set_json(response, node_.call_controller(request.matches[1], parse_arguments(request), caller));
  });
  if (has_emulator()) {
    server_->Post(R"(/faults/(\w{1,64}))", for_administrator([this](const Request& request) {
                    node_.inject_fault(request.matches[1], parse_arguments(request));
                    return json::object();
                  }));
  }
}

}  // namespace eagerpipe
