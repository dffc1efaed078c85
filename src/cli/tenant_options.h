#pragma once

#include <string>

#include <CLI/CLI.hpp>

#include "access/client_config.h"

namespace eagerpipe {

/// Selects whose results a command reads.
struct TenantOptions {
  std::string tenant;
  bool is_all_tenants = false;

  void add_to(CLI::App& command, const char* default_description = "Default: the credential's tenant") {
    CLI::Option* const option = command.add_option("--tenant", tenant, default_description);
    command.add_flag("--all-tenants", is_all_tenants, "Needs an admin credential")->excludes(option);
  }

  bool is_given() const { return is_all_tenants || !tenant.empty(); }

  /// Empty for all tenants.
  std::string get_tenant(const ClientConfig& config) const {
    return is_all_tenants ? "" : tenant.empty() ? config.tenant : tenant;
  }
};

}  // namespace eagerpipe
