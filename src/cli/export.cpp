#include <algorithm>

#include <fmt/core.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/stop_flag.h"
#include "cli/tenant_options.h"
#include "client/cluster_connection.h"
#include "export/exporter.h"

namespace eagerpipe {
namespace {

struct ExportCommandOptions {
  std::filesystem::path cluster;
  std::string consumer_name;
  std::string destination;
  TenantOptions tenant;
  uint64_t rotate_bytes = 256'000'000;
  double rotate_interval_s = 5;
  ExportOptions exporter;
};

bool has_admin_credential(const ClientConfig& config) {
  return config.credentials.contains(CredentialKind::kAdmin);
}

/// Returns the tenant of a consumer that `export` creates; empty for all.
std::string select_tenant(const ExportCommandOptions& options, const ClientConfig& config, const ExportState& state) {
  const bool has_results = !state.partitions.empty();
  if (options.tenant.is_given() || !has_admin_credential(config)) {
    return options.tenant.get_tenant(config);
  }
  if (has_results && !state.source) {
    throw Error(ExitCode::kUsage,
                fmt::format("consumer {} no longer exists, and the destination does not record whose results it has; "
                            "give the same --tenant or --all-tenants as that consumer had",
                            options.consumer_name));
  }
  return has_results ? state.source->tenant : "";
}

ConsumerInfo find_or_create_consumer(const ExportCommandOptions& options, const ClientConfig& config,
                                     const ClusterMap& map, const ExportState& state) {
  const std::string& name = options.consumer_name;
  const auto consumer = std::ranges::find(map.consumers, name, &ConsumerInfo::name);
  if (consumer == map.consumers.end()) {
    const std::string tenant = select_tenant(options, config, state);
    check_scope(state, tenant);
    ConsumerInfo created = AdminClient(config).create_consumer(name, tenant);
    print_diagnostic("eagerpipe: created consumer {} for {}; the sink keeps results for it until it is deleted\n", name,
                     describe_scope(tenant));
    return created;
  }
  if (options.tenant.is_given() && options.tenant.get_tenant(config) != consumer->tenant) {
    throw Error(ExitCode::kUsage, fmt::format("consumer {} reads {}, which cannot change; use another consumer name",
                                              name, describe_scope(consumer->tenant)));
  }
  if (!options.tenant.is_given() && has_admin_credential(config) && !consumer->tenant.empty()) {
    print_diagnostic("eagerpipe: consumer {} reads {}; one with a new name would read all tenants\n", name,
                     describe_scope(consumer->tenant));
  }
  return *consumer;
}

std::unique_ptr<ExportTarget> open_target(const ExportCommandOptions& options, const ExportKey& key) {
  const std::string& destination = options.destination;
  if (destination.starts_with("postgresql://") || destination.starts_with("postgres://")) {
    return open_postgresql_target(destination, key);
  }
  if (destination.find("://") != std::string::npos) {
    throw Error(ExitCode::kUsage, "--to must be a directory or a postgresql:// URI");
  }
  return open_directory_target(destination, key, {options.rotate_bytes, from_seconds(options.rotate_interval_s)});
}

void run_export(const ExportCommandOptions& options) {
  const ClientConfig config = load_client_config(options.cluster);
  if (options.tenant.is_all_tenants && !has_admin_credential(config)) {
    throw Error(ExitCode::kAccessDenied, "--all-tenants needs an admin credential");
  }
  ExportOptions exporter = options.exporter;
  // A tenant's credential can neither see nor use an administrator's consumers.
  exporter.credential_kind = has_admin_credential(config) ? CredentialKind::kAdmin : CredentialKind::kConsumer;
  const ClusterMap map = ClusterConnection(config, exporter.credential_kind, exporter.timeout).wait_for_map();
  // The destination is checked first, because a consumer that nobody reads would fill the sink.
  const std::unique_ptr<ExportTarget> target = open_target(options, {map.cluster_id, options.consumer_name});
  const ConsumerInfo consumer = find_or_create_consumer(options, config, map, target->get_initial_state());
  exporter.subscription = {.consumer_id = consumer.id, .tenant = consumer.tenant};
  catch_stop_signals();
  export_results(config, exporter, *target, get_stop_flag());
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<ExportCommandOptions>();
  CLI::App* const command = app.add_subcommand("export", "Deliver results exactly once to files or to PostgreSQL");
  command->footer(
      "Examples:\n"
      "  eagerpipe export --cluster DIR --consumer archive --to /var/results\n"
      "  eagerpipe export --cluster DIR --consumer database --to postgresql://analyst@db.example/forensics");
  add_cluster_option(*command, options->cluster);
  command->add_option("--consumer", options->consumer_name, "The consumer; it is created if it does not exist")
      ->required()
      ->check(
          [](const std::string& name) { return is_valid_name(name) ? "" : "must be 1 to 64 letters, digits, _ or -"; });
  command->add_option("--to", options->destination, "A directory, or a postgresql:// URI")->required();
  command->add_flag("--once", options->exporter.is_once, "Exit after the results that exist now");
  options->tenant.add_to(*command, "Default: the consumer's; a new one reads every tenant that the credential can");
  command->add_flag("--accept-missing", options->exporter.accepts_missing_results,
                    "Continue if the sink has deleted results that the destination lacks");
  command->add_option("--jobs", options->exporter.job_count, "Parallel readers and writers")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command->add_option("--rotate-bytes", options->rotate_bytes, "A file is complete at this size")
      ->transform(CLI::AsSizeValue(true))
      ->capture_default_str();
  command->add_option("--rotate-interval-s", options->rotate_interval_s, "A file is complete at this age")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command->callback([options] { run_export(*options); });
});

}  // namespace
}  // namespace eagerpipe
