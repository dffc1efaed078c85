#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "runtime/tcp_network.h"
#include "transport/link.h"

namespace eagerpipe {

class ConfigReader;

/// How a client reaches a cluster. docs/configuration.md describes its file.
struct ClientConfig {
  /// Shards that serve the map, for MapClient.
  std::vector<Endpoint> seeds;
  /// If there are any, every connection goes to one of them, and `seeds` only tells clusters apart.
  std::vector<Address> proxies;
  /// The controllers' admin URLs. A tap or consumer needs none.
  std::vector<std::string> controller_urls;
  /// Other nodes' admin URLs, through which `status` finds the cluster when no controller answers.
  std::vector<std::string> node_urls;
  std::map<CredentialKind, std::string> credentials;
  /// The tenant that the tap, consumer or analyst credential names; "default" with only an admin credential.
  std::string tenant = "default";
  /// PEM certificates that servers must chain to. Empty if the cluster does not use TLS.
  std::filesystem::path ca_file;
  std::string congestion_control = kDefaultCongestionControl;
  /// The file, if it can be read again.
  std::filesystem::path path;

  /// Returns the credential of `kind`, or else one that may do the same. Throws Error (kAccessDenied) if there is none.
  const std::string& get_credential(CredentialKind kind) const;
};

/// Reads the argument of `--cluster`: a directory made by `up` or `cluster init`, or a client configuration file.
/// Throws Error (kBadConfiguration).
ClientConfig load_client_config(const std::filesystem::path& path);

/// Returns what `path` now has for `kind`, if that is a renewal of `credential`: one with the same identity, and a
/// later secret. Otherwise, also while the file is being replaced, it returns `credential`.
std::string read_renewed_credential(const std::filesystem::path& path, CredentialKind kind,
                                    const std::string& credential);

/// Rejects `key` if this process cannot use its value `name`. The default is no error, because nobody has asked for it.
void check_congestion_control(const ConfigReader& reader, std::string_view key, const std::string& name);

/// The inverse of load_client_config.
std::string format_client_config(const ClientConfig& config);

}  // namespace eagerpipe
