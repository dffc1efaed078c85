#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "transport/link.h"

namespace eagerpipe {

/// How a client reaches a cluster. docs/configuration.md describes its file.
struct ClientConfig {
  /// Shards that serve the map, for MapClient.
  std::vector<Endpoint> seeds;
  /// The controllers' admin URLs. A tap or consumer needs none.
  std::vector<std::string> controller_urls;
  /// Other nodes' admin URLs, through which `status` finds the cluster when no controller answers.
  std::vector<std::string> node_urls;
  std::map<CredentialKind, std::string> credentials;
  /// The tenant that the tap or consumer credential names; "default" with only an admin credential.
  std::string tenant = "default";
  /// PEM certificates that servers must chain to. Empty if the cluster does not use TLS.
  std::filesystem::path ca_file;

  /// Returns the credential of `kind`, or else the admin credential. Throws Error (kAccessDenied) if neither exists.
  const std::string& get_credential(CredentialKind kind) const;
};

/// Reads the argument of `--cluster`: a directory made by `up` or `cluster init`, or a client configuration file.
/// Throws Error (kBadConfiguration).
ClientConfig load_client_config(const std::filesystem::path& path);

/// The inverse of load_client_config.
std::string format_client_config(const ClientConfig& config);

}  // namespace eagerpipe
