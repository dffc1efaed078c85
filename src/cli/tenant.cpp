#include <map>
#include <thread>

#include <fmt/format.h>
#include <unistd.h>

#include "base/diagnostics.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_status.h"
#include "cluster/credential_registry.h"
#include "cluster/ingress_client.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr Duration kErasurePollInterval = 200ms;
/// Longer than a failover.
constexpr Duration kUnavailabilityTimeout = 10s;

struct TenantCommandOptions {
  std::filesystem::path cluster;
  std::string format;
  std::string name;
  std::optional<double> rate_mbit_s;
  std::optional<uint32_t> max_stream_count;
  std::optional<uint32_t> packet_retention_s;
  bool is_forced = false;
  bool is_waiting = true;
};

void set_tenant(const TenantCommandOptions& options) {
  json arguments = {{"name", options.name}};
  const auto add_argument = [&](const char* key, const auto& value) {
    if (value) {
      arguments[key] = *value;
    }
  };
  add_argument("rate_mbit_s", options.rate_mbit_s);
  add_argument("max_streams", options.max_stream_count);
  add_argument("packet_retention_s", options.packet_retention_s);
  AdminClient(load_client_config(options.cluster)).call_controller("set_tenant", arguments);
}

/// The tenants of the map, of its consumers and of the nodes' streams and unread results, by name.
std::map<std::string, json> fetch_tenants(const AdminClient& client, const ClusterSnapshot& snapshot) {
  std::map<std::string, json> tenants;
  const auto get_tenant = [&](const std::string& name) -> json& {
    const json unlimited = {{"name", name},      {"state", "active"},       {"rate_mbit_s", 0},
                            {"max_streams", 0},  {"packet_retention_s", 0}, {"pending_nodes", json::array()},
                            {"stream_count", 0}, {"bytes_per_s", 0.0}};
    return tenants.try_emplace(name, unlimited).first->second;
  };
  for (const json& tenant : client.call_controller("list_tenants")) {
    get_tenant(tenant["name"]).update(tenant);
  }
  for (const ConsumerInfo& consumer : client.list_consumers()) {
    if (!consumer.tenant.empty()) {
      get_tenant(consumer.tenant);
    }
  }
  for (const auto& [node_name, status] : snapshot.statuses) {
    for (const json& shard : status["shards"]) {
      for (const json& usage : shard["role"].contains("tenants") ? shard["role"]["tenants"] : json::array()) {
        json& tenant = get_tenant(usage["name"]);
        tenant["stream_count"] = tenant["stream_count"].get<uint64_t>() + usage.value("stream_count", uint64_t{0});
        tenant["bytes_per_s"] = tenant["bytes_per_s"].get<double>() + usage.value("bytes_per_s", 0.0);
      }
    }
  }
  return tenants;
}

std::string format_limit(const json& limit) {
  return limit == 0 ? "-" : fmt::format("{}", limit.get<double>());
}

std::string format_pending_nodes(const json& tenant) {
  return fmt::format("{}", fmt::join(tenant["pending_nodes"].get<std::vector<std::string>>(), ", "));
}

void list_tenants(const TenantCommandOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  json tenants = json::array();
  std::vector<TableRow> rows = {
      {"NAME", "STATE", "STREAMS", "MAX STREAMS", "MBIT/S", "MAX MBIT/S", "PACKET RETENTION, s", "NOT YET ERASED ON"}};
  for (const auto& [name, tenant] : fetch_tenants(client, fetch_cluster_snapshot(client))) {
    tenants.push_back(tenant);
    rows.push_back({name, tenant["state"], tenant["stream_count"].dump(), format_limit(tenant["max_streams"]),
                    fmt::format("{:.1f}", tenant["bytes_per_s"].get<double>() * 8 / 1e6),
                    format_limit(tenant["rate_mbit_s"]), format_limit(tenant["packet_retention_s"]),
                    format_pending_nodes(tenant)});
  }
  fmt::print("{}", options.format == "json" ? tenants.dump(2, ' ', true) + "\n" : format_table(std::move(rows)));
}

/// Returns the tenant's description once only nodes that are down have not erased it.
json wait_for_erasure(const AdminClient& client, const std::string& name) {
  auto available_time = std::chrono::steady_clock::now();
  for (std::string reported_nodes;; std::this_thread::sleep_for(kErasurePollInterval)) {
    const json tenants = client.call_controller("list_tenants");
    const auto tenant = std::ranges::find_if(tenants, [&](const json& other) { return other["name"] == name; });
    if (tenant == tenants.end()) {
      throw Error(ExitCode::kUnavailable, "the leader's map has lost the deletion; repeat the command");
    }
    const json summary = fetch_map_summary(client);
    const json& pending_nodes = (*tenant)["pending_nodes"];
    const bool is_running = std::ranges::any_of(summary["nodes"], [&](const json& node) {
      return node["state"] != "down" && std::ranges::count(pending_nodes, node["name"]) > 0;
    });
    if ((*tenant)["state"] == "deleted" || (!is_running && !pending_nodes.empty())) {
      return *tenant;
    }
    if (const std::vector<std::string> causes = describe_unavailable_partitions(summary); causes.empty()) {
      available_time = std::chrono::steady_clock::now();
    } else if (std::chrono::steady_clock::now() - available_time > kUnavailabilityTimeout) {
      throw Error(ExitCode::kUnavailable,
                  fmt::format("tenant {} is deleted, but its erasure waits: {}", name, fmt::join(causes, "; ")));
    }
    if (const std::string nodes = format_pending_nodes(*tenant);
        is_running && std::exchange(reported_nodes, nodes) != nodes && isatty(STDERR_FILENO) != 0) {
      print_diagnostic("erasing on {}\n", nodes);
    }
  }
}

bool is_tenant_known(const AdminClient& client, const TenantCommandOptions& options) {
  const auto has_credential = [&](const CredentialRecord& record) { return record.identity.tenant == options.name; };
  const auto has_stream = [&](const json& stream) { return stream["tenant"] == options.name; };
  return (is_directory(options.cluster) && std::ranges::any_of(list_credentials(options.cluster), has_credential)) ||
         fetch_tenants(client, fetch_cluster_snapshot(client)).contains(options.name) ||
         std::ranges::any_of(list_ingress_items(client, "streams").items, has_stream);
}

/// Any change of the sets drops all those of deleted tenants.
void delete_indicator_sets(const AdminClient& client, const std::string& tenant) {
  const json sets = client.call_controller("list_indicators").at("sets");
  if (const auto set =
          std::ranges::find(sets, tenant, [](const json& entry) { return entry["tenant"].get<std::string>(); });
      set != sets.end()) {
    client.call_controller("set_indicators", {{"tenant", tenant}, {"name", set->at("name")}, {"digest", ""}},
                           kPipelineAnswerTimeout);
  }
}

void delete_tenant(const TenantCommandOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  // A mistyped name would be retired, and the real tenant would seem to be gone.
  if (!options.is_forced && !is_tenant_known(client, options)) {
    throw Error(ExitCode::kBadInput,
                fmt::format("no credential, stream or consumer of tenant {:?} is known; if it exists, use --force",
                            options.name));
  }
  client.call_controller("delete_tenant", {{"name", options.name}});
  delete_indicator_sets(client, options.name);
  if (!options.is_waiting) {
    return print_diagnostic("tenant {} is deleted; `tenant list` shows when its data is erased\n", options.name);
  }
  const json tenant = wait_for_erasure(client, options.name);
  if (tenant["state"] == "deleted") {
    return print_diagnostic("tenant {} is deleted, and its data is erased\n", options.name);
  }
  print_diagnostic(
      "tenant {} is deleted, and its data is erased except on {}; a node that is down erases it when it "
      "returns\n",
      options.name, format_pending_nodes(tenant));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<TenantCommandOptions>();
  CLI::App* const tenant = app.add_subcommand("tenant", "Limit, list or delete tenants")->require_subcommand(1);

  CLI::App* const set = tenant->add_subcommand("set", "Set a tenant's quotas; the others stay, and 0 removes one");
  add_cluster_option(*set, options->cluster);
  set->add_option("NAME", options->name, "The tenant")->required();
  set->add_option("--rate-mbit-s", options->rate_mbit_s, "Of all its streams together")->check(CLI::NonNegativeNumber);
  set->add_option("--max-streams", options->max_stream_count, "Open at the same time")->check(CLI::NonNegativeNumber);
  set->add_option("--packet-retention-s", options->packet_retention_s, "Its packets leave the archive after this time")
      ->check(CLI::NonNegativeNumber);
  set->footer("Example: eagerpipe tenant set --cluster /tmp/demo acme --rate-mbit-s 500 --max-streams 50");
  set->callback([options] { set_tenant(*options); });

  CLI::App* const list = tenant->add_subcommand("list", "Print each tenant's quotas, use and state");
  add_cluster_option(*list, options->cluster);
  add_format_option(*list, options->format);
  list->callback([options] { list_tenants(*options); });

  CLI::App* const remove =
      tenant->add_subcommand("delete", "Revoke a tenant's credentials, end its streams, and erase all its data");
  add_cluster_option(*remove, options->cluster);
  remove->add_option("NAME", options->name, "The tenant; its name is never used again")->required();
  remove->add_flag("--force", options->is_forced, "Also if nothing of that name is known");
  remove->add_flag("!--no-wait", options->is_waiting, "Return before the data is erased");
  remove->footer("Example: eagerpipe tenant delete --cluster /tmp/demo acme");
  remove->callback([options] { delete_tenant(*options); });
});

}  // namespace
}  // namespace eagerpipe
