#include "access/client_config.h"

#include <fmt/core.h>

#include "access/credentials.h"
#include "base/error.h"
#include "config/config_reader.h"

namespace eagerpipe {
namespace {

void read_credential(ConfigReader& reader, CredentialKind kind, ClientConfig& config) {
  const std::string key = fmt::format("credentials.{}", get_name(kind));
  std::string credential;
  reader.visit(key, credential);
  if (credential.empty()) {
    return;
  }
  const std::optional<PeerIdentity> identity = parse_credential(credential);
  if (!identity || identity->kind != kind) {
    throw Error(ExitCode::kAccessDenied, fmt::format("{} is not a credential of kind {}", key, get_name(kind)));
  }
  if (!identity->tenant.empty()) {
    if (!config.credentials.empty() && identity->tenant != config.tenant) {
      throw Error(ExitCode::kBadConfiguration,
                  fmt::format("credentials.{} is of tenant {}, but {} is of tenant {}",
                              get_name(config.credentials.begin()->first), config.tenant, key, identity->tenant));
    }
    config.tenant = identity->tenant;
  }
  config.credentials[kind] = credential;
}

}  // namespace

const std::string& ClientConfig::get_credential(CredentialKind kind) const {
  const CredentialKind substitute = kind == CredentialKind::kConsumer ? CredentialKind::kAnalyst : kind;
  for (const CredentialKind candidate : {kind, substitute, CredentialKind::kAdmin}) {
    if (const auto credential = credentials.find(candidate); credential != credentials.end()) {
      return credential->second;
    }
  }
  throw Error(ExitCode::kAccessDenied, fmt::format("the client configuration has no credentials.{}", get_name(kind)));
}

void check_congestion_control(const ConfigReader& reader, std::string_view key, const std::string& name) {
  if (name != kDefaultCongestionControl) {
    if (const std::string problem = find_congestion_control_problem(name); !problem.empty()) {
      reader.reject(key, "an algorithm that this process may use, but " + problem);
    }
  }
}

ClientConfig load_client_config(const std::filesystem::path& path) {
  const std::filesystem::path file = std::filesystem::is_directory(path) ? path / "client.toml" : path;
  ConfigReader reader(file);
  ClientConfig config;
  if (std::filesystem::is_regular_file(file)) {
    config.path = std::filesystem::absolute(file);
  }
  if (reader.get_document()["proxy"].is_string()) {
    reader.visit("proxy", config.proxies.emplace_back());
  } else {
    reader.visit("proxy", config.proxies);
  }
  std::vector<Address> seeds = config.proxies;
  reader.visit("seeds", seeds);
  if (seeds.empty()) {
    reader.reject("seeds", "at least one HOST:PORT");
  }
  for (const Address& seed : seeds) {
    config.seeds.push_back({seed});
  }
  reader.visit("controller_urls", config.controller_urls);
  reader.visit("node_urls", config.node_urls);
  reader.visit("ca_file", config.ca_file);
  if (!config.proxies.empty() && config.ca_file.empty()) {
    reader.reject("proxy", "it only with ca_file, because a proxy routes by the TLS server name");
  }
  reader.visit("congestion_control", config.congestion_control);
  check_congestion_control(reader, "congestion_control", config.congestion_control);
  for (const CredentialKind kind :
       {CredentialKind::kTap, CredentialKind::kConsumer, CredentialKind::kAnalyst, CredentialKind::kAdmin}) {
    read_credential(reader, kind, config);
  }
  reader.reject_unread_keys();
  return config;
}

std::string read_renewed_credential(const std::filesystem::path& path, CredentialKind kind,
                                    const std::string& credential) {
  try {
    const std::string other = load_client_config(path).get_credential(kind);
    const bool is_renewal = parse_credential(other) == parse_credential(credential) &&
                            get_secret_generation(other) > get_secret_generation(credential);
    return is_renewal ? other : credential;
  } catch (const std::exception&) {
    return credential;
  }
}

std::string format_client_config(const ClientConfig& config) {
  std::vector<Address> seeds;
  seeds.reserve(config.seeds.size());
  for (const Endpoint& seed : config.seeds) {
    seeds.push_back(seed.front());
  }
  toml::table credentials;
  for (const auto& [kind, credential] : config.credentials) {
    credentials.insert(get_name(kind), credential);
  }
  toml::table document{
      {config.proxies.empty() ? "seeds" : "proxy", to_toml_array(config.proxies.empty() ? seeds : config.proxies)},
      {"controller_urls", to_toml_array(config.controller_urls)},
      {"node_urls", to_toml_array(config.node_urls)},
      {"credentials", credentials}};
  if (!config.ca_file.empty()) {
    document.insert("ca_file", config.ca_file.string());
  }
  if (config.congestion_control != kDefaultCongestionControl) {
    document.insert("congestion_control", config.congestion_control);
  }
  return format_toml(document) + "\n";
}

}  // namespace eagerpipe
