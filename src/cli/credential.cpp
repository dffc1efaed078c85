#include <algorithm>

#include <fmt/core.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "base/table.h"
#include "cli/address_option.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_init.h"
#include "cluster/credential_registry.h"
#include "cluster/secret_rotation.h"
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
  std::string format;
};

CredentialAuthority load_authority(const CredentialOptions& options) {
  return read_cluster_identity(options.cluster / kClusterFile).create_authority();
}

void print_client_file(const std::filesystem::path& directory, const std::string& credential,
                       const std::vector<Address>& proxies) {
  const PeerIdentity identity = parse_credential(credential).value();
  ClientConfig config = load_client_config(directory);
  config.credentials = {{identity.kind, credential}};
  config.proxies = proxies;
  if (!proxies.empty() && config.ca_file.empty()) {
    throw Error(ExitCode::kBadConfiguration,
                "--proxy needs a cluster with TLS, because a proxy routes by the server name");
  }
  if (identity.kind != CredentialKind::kAdmin) {
    config.node_urls.clear();
  }
  if (identity.kind == CredentialKind::kTap || identity.kind == CredentialKind::kAnalyst) {
    config.controller_urls.clear();
  }
  try {
    register_credential(directory, {identity, get_secret_generation(credential), proxies});
  } catch (const Error& error) {  // The directory may be read-only.
    print_diagnostic("eagerpipe: {}; `credential list` will lack this credential\n", error.what());
  }
  fmt::print("# Credential {}\n{}", identity.credential_id, format_client_config(config));
}

void issue_credential(const CredentialOptions& options) {
  const std::string credential =
      load_authority(options).issue(parse_credential_kind(options.kind).value(), options.tenant);
  print_client_file(options.cluster, credential, options.proxies);
  print_diagnostic("issued credential {}\n", parse_credential(credential)->credential_id);
}

void renew_credential(const CredentialOptions& options) {
  const CredentialAuthority authority = load_authority(options);
  const bool is_whole = parse_credential(options.id).has_value();
  CredentialRecord record{is_whole ? authority.verify(options.id, {}) : PeerIdentity{.credential_id = options.id}};
  const std::vector<CredentialRecord> records = list_credentials(options.cluster);
  const auto listed = std::ranges::find(records, record.identity.credential_id,
                                        [](const CredentialRecord& other) { return other.identity.credential_id; });
  if (listed != records.end()) {
    record = *listed;
  } else if (!is_whole || record.identity.kind == CredentialKind::kNode) {
    throw Error(
        ExitCode::kBadInput,
        fmt::format("`credential list` has no {:?}; for one that it lacks, give the whole credential", options.id));
  }
  print_client_file(options.cluster, authority.sign(record.identity),
                    options.proxies.empty() ? record.proxies : options.proxies);
}

/// `refusals` is the answer to list_refusals.
nlohmann::json describe_credential(const CredentialRecord& record, const nlohmann::json& refusals) {
  const PeerIdentity& identity = record.identity;
  const nlohmann::json& expiry_times = refusals.at("secret_expiry_times_s");
  const bool is_retired = record.generation < expiry_times.size();
  const auto is_listed = [&](const char* key, const std::string& name) {
    return std::binary_search(refusals.at(key).begin(), refusals.at(key).end(), nlohmann::json(name));
  };
  std::string_view state = "valid";
  if (is_listed("revoked_ids", identity.credential_id) || is_listed("deleted_tenants", identity.tenant)) {
    state = "revoked";
  } else if (is_retired) {
    state = expiry_times[record.generation] > std::time(nullptr) ? "expiring" : "expired";
  }
  const int64_t issue_time_s = get_issue_time_ms(identity.credential_id) / 1000;
  return {{"id", identity.credential_id},
          {"kind", get_name(identity.kind)},
          {"tenant", identity.tenant},
          {"state", state},
          {"issue_time", issue_time_s > 0 ? nlohmann::json(format_wall_time(issue_time_s)) : nullptr},
          {"expiry_time", is_retired ? nlohmann::json(format_wall_time(expiry_times[record.generation])) : nullptr}};
}

void print_credentials(const CredentialOptions& options) {
  const nlohmann::json refusals = AdminClient(load_client_config(options.cluster)).call_controller("list_refusals");
  nlohmann::json list = nlohmann::json::array();
  std::vector<TableRow> rows{{"ID", "KIND", "TENANT", "STATE", "ISSUED", "EXPIRES"}};
  for (const CredentialRecord& record : list_credentials(options.cluster)) {
    if (options.tenant.empty() || options.tenant == record.identity.tenant) {
      const nlohmann::json& entry = list.emplace_back(describe_credential(record, refusals));
      TableRow& row = rows.emplace_back();
      for (const char* key : {"id", "kind", "tenant", "state", "issue_time", "expiry_time"}) {
        const std::string text = entry[key].is_null() ? "" : entry[key].get<std::string>();
        row.push_back(text.empty() ? "-" : text);
      }
    }
  }
  fmt::print("{}", options.format == "json" ? list.dump(2) + "\n" : format_table(std::move(rows)));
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
  CLI::App* const credential = app.add_subcommand("credential", "Manage credentials")->require_subcommand(1);
  const auto add_directory_command = [&](const char* verb, const char* description) {
    CLI::App* const command = credential->add_subcommand(verb, description);
    command->add_option("--cluster", options->cluster, "The directory of `up` or `cluster init`")
        ->required()
        ->check(CLI::ExistingDirectory);
    return command;
  };

  CLI::App* const issue = add_directory_command("issue", "Print a client configuration with a new credential");
  issue->add_option("--kind", options->kind, "What it may do")
      ->required()
      ->check(CLI::IsMember({"tap", "consumer", "analyst", "admin"}));
  issue->add_option("--tenant", options->tenant, "Required for all kinds but admin");
  add_address_option(*issue, "--proxy", options->proxies, "The client connects only to these proxies");
  issue->footer("Example: eagerpipe credential issue --cluster /tmp/demo --kind tap --tenant acme > acme.toml");
  issue->callback([options] { issue_credential(*options); });

  CLI::App* const list = add_directory_command("list", "Print the credentials that this directory has issued");
  list->add_option("--tenant", options->tenant, "Only those of this tenant");
  add_format_option(*list, options->format);
  list->callback([options] { print_credentials(*options); });

  CLI::App* const renew =
      add_directory_command("renew", "Print a client configuration with a credential, signed by the newest secret");
  renew->add_option("ID", options->id, "The identifier that `issue` printed, or the credential")->required();
  add_address_option(*renew, "--proxy", options->proxies, "Default: those of `issue`");
  renew->callback([options] { renew_credential(*options); });

  CLI::App* const revoke = credential->add_subcommand("revoke", "Refuse a credential, and close its connections");
  add_cluster_option(*revoke, options->cluster);
  revoke->add_option("ID", options->id, "The identifier that `issue` printed, or the credential")->required();
  revoke->callback([options] { revoke_credential(*options); });
});

}  // namespace
}  // namespace eagerpipe
