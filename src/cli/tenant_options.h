#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "access/client_config.h"

namespace eagerpipe {

/// Selects whose results a command reads.
struct TenantOptions {
  std::string tenant;
  bool is_all_tenants = false;

  void add_to(CLI::App& command) {
    CLI::Option* const option = command.add_option("--tenant", tenant, "Default: the credential's tenant");
    command.add_flag("--all-tenants", is_all_tenants, "Needs an admin credential")->excludes(option);
  }

  /// Empty for all tenants.
  std::string get_tenant(const ClientConfig& config) const {
    return is_all_tenants ? "" : tenant.empty() ? config.tenant : tenant;
  }
};

/// The kind of credential that reads `tenant`, which is empty for all.
inline CredentialKind get_reader_kind(const ClientConfig& config, const std::string& tenant) {
  const bool needs_admin =
      tenant.empty() || (tenant != config.tenant && config.credentials.contains(CredentialKind::kAdmin));
  return needs_admin ? CredentialKind::kAdmin : CredentialKind::kConsumer;
}

}  // namespace eagerpipe
