#include "node/admin_server.h"

#include <regex>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "controller/map_edits.h"
#include "node/map_description.h"
#include "node/metrics.h"
#include "routing/consumer_access.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

/// A pipeline with its rules and model, or an indicator set.
constexpr size_t kMaxAdministratorBodyBytes = 64U << 20;
constexpr size_t kMaxTenantBodyBytes = 16U << 10;
constexpr size_t kMaxBodyDepth = 16;
constexpr std::string_view kIndicatorPrefix = "/indicators/";

HttpResponse make_json_response(const json& body, unsigned status = 200) {
  return {body.dump(-1, ' ', false, json::error_handler_t::replace), status};
}

HttpResponse format_error(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  const ExitCode code = error == nullptr ? ExitCode::kBadInput : error->get_exit_code();
  return make_json_response({{"error", exception.what()}},
                            code == ExitCode::kAccessDenied ? 403 : (code == ExitCode::kUnavailable ? 503 : 400));
}

/// Parsing and destroying a value are iterative, but copying and printing it are recursive.
void check_depth(const json& value, size_t depth) {
  if (depth > kMaxBodyDepth) {
    throw Error(ExitCode::kBadInput, fmt::format("the body is nested deeper than {}", kMaxBodyDepth));
  }
  for (auto element = value.begin(); value.is_structured() && element != value.end(); ++element) {
    check_depth(*element, depth + 1);
  }
}

json parse_arguments(const std::string& body) {
  json arguments = body.empty() ? json::object() : json::parse(body);
  check_depth(arguments, 0);
  return arguments;
}

std::string get_credential(const HttpRequestHead& head) {
  return head.authorization.substr(head.authorization.find(' ') + 1);
}

bool is_consumer_request(const std::string& path) {
  return path == "/controller/create_consumer" || path == "/controller/list_consumers" ||
         path == "/controller/delete_consumer";
}

void check_readiness(const json& status) {
  if (!status["is_ready"]) {
    throw Error(ExitCode::kUnavailable, "the cluster map does not list this process as up");
  }
  if (const std::string error = status["disk_error"]; !error.empty()) {
    throw Error(ExitCode::kUnavailable, error);
  }
}

void replace_names_with_aliases(json& status, const CredentialAuthority& authority) {
  for (json& shard : status["shards"]) {
    for (const char* key : {"consumers", "tenants"}) {
      if (shard["role"].contains(key)) {
        for (json& entry : shard["role"][key]) {
          entry["name"] = authority.compute_alias(entry["name"]);
        }
      }
    }
  }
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

/// Throws Error (kBadInput) unless `cluster` may have issued a credential with the identifier `id`.
void check_credential_id(const ClusterIdentity& cluster, const std::string& id) {
  if (!CredentialAuthority(cluster.secret).has_issued(id) && id != kAdministratorReaderId &&
      (cluster.has_checked_credential_ids || !is_unchecked_credential_id(id))) {
    throw Error(
        ExitCode::kBadInput,
        fmt::format("this cluster has issued no credential {:?}; expected the hexadecimal digits that `issue` printed",
                    id));
  }
}

/// A holder of an earlier secret must not extend its own time.
void require_generation(const CredentialAuthority& authority, std::string_view credential, size_t generation) {
  if (authority.find_signing_generation(credential) < generation) {
    throw Error(ExitCode::kAccessDenied, fmt::format("this request needs a credential of generation {}", generation));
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

AdminServer::AdminServer(Node& node, IndicatorStore& indicators)
    : node_(node),
      indicators_(indicators),
      server_(node.get_config().admin_bind_address, node.get_config().tls,
              std::bind_front(&AdminServer::find_route, this), format_error) {
  const Address& address = node.get_config().admin_bind_address;
  if (!is_local_address(resolve_address({address.host, 0}))) {
    spdlog::warn("no interface has the address {} of admin.bind", address.host);
  }
}

PeerIdentity AdminServer::authenticate(const HttpRequestHead& head) {
  const std::shared_ptr<const ClusterMap> map = node_.get_map();
  PeerIdentity caller = node_.get_authority().verify(get_credential(head), *map);
  // Only a request to a controller can explain or end the absence of a map.
  if (map->version == 0 && node_.get_config().role != kControllerRole) {
    throw Error(ExitCode::kUnavailable, "the node has not yet received a cluster map, so it cannot check credentials");
  }
  return caller;
}

HttpRoute AdminServer::find_route(const HttpRequestHead& head) {
  if (head.is_proxied && !is_consumer_request(head.path)) {
    throw Error(ExitCode::kAccessDenied,
                "only a tenant's requests are served through the proxy; use a client file without `proxy`");
  }
  if (const auto handler = head.method == "GET" ? find_public_handler(head) : nullptr) {
    return {.answer = [handler](const std::string& /*body*/) { return handler(); }};
  }
  const PeerIdentity caller = authenticate(head);
  if (head.path.starts_with(kIndicatorPrefix)) {
    return find_indicator_route(head, caller);
  }
  const bool is_tenant = caller.kind == CredentialKind::kConsumer && is_consumer_request(head.path);
  if (!is_tenant) {
    require_administrator(caller);
  }
  return {is_tenant ? CallerClass::kTenant : CallerClass::kAdministrator,
          is_tenant ? kMaxTenantBodyBytes : kMaxAdministratorBodyBytes,
          [handler = find_handler(head, caller)](const std::string& body) {
            return handler ? make_json_response(handler(parse_arguments(body)))
                           : make_json_response({{"error", "this node has no such request"}}, 404);
          }};
}

HttpRoute AdminServer::find_indicator_route(const HttpRequestHead& head, const PeerIdentity& caller) {
  if (caller.kind != CredentialKind::kNode || head.method != "GET") {
    require_administrator(caller);
  }
  const auto answer = [this, method = head.method,
                       digest = head.path.substr(kIndicatorPrefix.size())](const std::string& body) {
    if (method == "GET") {
      return HttpResponse{indicators_.read_set(digest), 200, "application/octet-stream"};
    }
    if (method != "PUT" && method != "POST") {
      return make_json_response({{"error", "this node has no such request"}}, 404);
    }
    method == "PUT" ? indicators_.write_set(digest, body) : indicators_.fetch_set(digest);
    return make_json_response(json::object());
  };
  return {CallerClass::kAdministrator, kMaxAdministratorBodyBytes, answer};
}

std::function<HttpResponse()> AdminServer::find_public_handler(const HttpRequestHead& head) {
  if (head.path == "/healthz") {
    return [this] {
      node_.get_status();
      return make_json_response({{"is_alive", true}});
    };
  }
  if (head.path == "/readyz") {
    return [this] {
      check_readiness(node_.get_status());
      return make_json_response({{"is_ready", true}});
    };
  }
  if (head.path != "/metrics") {
    return nullptr;
  }
  const bool has_credential = head.authorization.starts_with("Bearer ep");
  return [this, shows_names = has_credential && authenticate(head).kind == CredentialKind::kAdmin] {
    json status = node_.get_status();
    if (!shows_names) {
      replace_names_with_aliases(status, node_.get_authority());
    }
    return HttpResponse{format_metrics(status, describe_control_plane(node_)), 200, "text/plain; version=0.0.4"};
  };
}

std::function<json(const json&)> AdminServer::find_handler(const HttpRequestHead& head, const PeerIdentity& caller) {
  const std::string request = head.method + " " + head.path;
  if (request == "GET /status") {
    return [this](const json& /*arguments*/) { return node_.get_status(); };
  }
  if (request == "GET /summary") {
    return [this](const json& /*arguments*/) { return summarize_map(*node_.get_map()); };
  }
  if (request == "GET /map") {
    return [this](const json& /*arguments*/) { return describe_map(*node_.get_map()); };
  }
  if (request == "GET /etcd" && node_.get_config().role == kControllerRole) {
    return [this](const json& /*arguments*/) { return json{{"problem", find_etcd_error(node_.get_config().etcd)}}; };
  }
  static const std::regex kNamedRequest(R"(POST /(shards|controller|faults)/(\w{1,64}))");
  std::smatch match;
  if (!std::regex_match(request, match, kNamedRequest) || (match[1] == "faults" && !has_emulator())) {
    return nullptr;
  }
  return [this, caller, credential = get_credential(head), target = match.str(1),
          name = match.str(2)](const json& arguments) {
    if (target == "controller") {
      if (name == "revoke_credential") {
        check_credential_id(node_.get_config().cluster, arguments.at("id"));
      }
      if (name == "retire_secrets") {
        require_generation(node_.get_authority(), credential, arguments.at("generation"));
      }
      return node_.call_controller(name, arguments, caller);
    }
    if (target == "faults") {
      node_.inject_fault(name, arguments);
      return json::object();
    }
    if (name == "set_cost_factor" && !has_emulator()) {
      throw Error(ExitCode::kBadInput, "set_cost_factor is a fault, which needs an [emulator] table");
    }
    return node_.call_roles(name, arguments);
  };
}

}  // namespace eagerpipe
