#include <algorithm>

#include <fmt/core.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "cli/address_option.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_init.h"
#include "node/node_config.h"
#include "routing/consumer_access.h"

namespace eagerpipe {
namespace {

struct CredentialOptions {
  std::filesystem::path cluster;
  std::string kind;
  std::string tenant;
  std::vector<Address> proxies;
  std::string id;
};

void issue_credential(const CredentialOptions& options) {
  const auto kind =
      static_cast<CredentialKind>(std::ranges::find(kCredentialKindNames, options.kind) - kCredentialKindNames.begin());
  const CredentialAuthority authority(read_cluster_identity(options.cluster / kClusterFile).secret);
  const std::string credential = authority.issue(kind, options.tenant);
  ClientConfig config = load_client_config(options.cluster);
  config.credentials = {{kind, credential}};
  config.proxies = options.proxies;
  if (!config.proxies.empty() && config.ca_file.empty()) {
    throw Error(ExitCode::kBadConfiguration,
                "--proxy needs a cluster with TLS, because a proxy routes by the server name");
  }
  if (kind != CredentialKind::kAdmin) {
    config.node_urls.clear();
  }
  if (kind == CredentialKind::kTap || kind == CredentialKind::kAnalyst) {
    config.controller_urls.clear();
  }
  const std::string id = parse_credential(credential)->credential_id;
  fmt::print("# Credential {}\n{}", id, format_client_config(config));
  print_diagnostic("issued credential {}\n", id);
}

void revoke_credential(const CredentialOptions& options) {
  const std::optional<PeerIdentity> identity = parse_credential(options.id);
  const std::string id = identity ? identity->credential_id : options.id;
  AdminClient(load_client_config(options.cluster)).call_controller("revoke_credential", {{"id", id}});
  if (is_unchecked_credential_id(id) && id != kAdministratorReaderId) {
    print_diagnostic(
        "credential {} is revoked if it exists; an identifier from before 0.4.0 has no check digits, so compare it "
        "with the client's file\n",
        id);
  } else {
    print_diagnostic("credential {} is revoked\n", id);
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<CredentialOptions>();
  CLI::App* const credential = app.add_subcommand("credential", "Issue or revoke a credential")->require_subcommand(1);

  CLI::App* const issue = credential->add_subcommand("issue", "Print a client configuration with a new credential");
  issue->add_option("--cluster", options->cluster, "The directory of `up` or `cluster init`")
      ->required()
      ->check(CLI::ExistingDirectory);
  issue->add_option("--kind", options->kind, "What it may do")
      ->required()
      ->check(CLI::IsMember({"tap", "consumer", "analyst", "admin"}));
  issue->add_option("--tenant", options->tenant, "Required for all kinds but admin");
  add_address_option(*issue, "--proxy", options->proxies, "The client connects only to these proxies");
  issue->footer("Example: eagerpipe credential issue --cluster /tmp/demo --kind tap --tenant acme > acme.toml");
  issue->callback([options] { issue_credential(*options); });

  CLI::App* const revoke = credential->add_subcommand("revoke", "Refuse a credential, and close its connections");
  add_cluster_option(*revoke, options->cluster);
  revoke->add_option("ID", options->id, "The identifier that `issue` printed, or the credential")->required();
  revoke->callback([options] { revoke_credential(*options); });
});

}  // namespace
}  // namespace eagerpipe
