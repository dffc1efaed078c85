#include <algorithm>

#include <fmt/core.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/stop_flag.h"
#include "cli/tenant_options.h"
#include "client/result_reader.h"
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
std::string select_tenant(const ExportCommandOptions& options, const ClientConfig& config,
                          const ExportSources& sources) {
  if (options.tenant.is_given() || !has_admin_credential(config)) {
    return options.tenant.get_tenant(config);
  }
  const auto source = sources.find(options.consumer_name);
  if (source != sources.end() && !source->second) {
    throw Error(ExitCode::kUsage,
                fmt::format("consumer {} no longer exists, and the destination does not record whose results it has; "
                            "give the same --tenant or --all-tenants as that consumer had",
                            options.consumer_name));
  }
  return source == sources.end() ? "" : source->second->tenant;
}

/// The identifier is 0 if the consumer must be created.
ConsumerInfo select_consumer(const ExportCommandOptions& options, const ClientConfig& config, const ClusterMap& map,
                             const ExportSources& sources) {
  const std::string& name = options.consumer_name;
  const auto consumer = std::ranges::find(map.consumers, name, &ConsumerInfo::name);
  if (consumer == map.consumers.end()) {
    return {0, name, select_tenant(options, config, sources)};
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

bool is_database(const std::string& destination) {
  const bool is_uri = destination.starts_with("postgresql://") || destination.starts_with("postgres://");
  if (!is_uri && destination.find("://") != std::string::npos) {
    throw Error(ExitCode::kUsage, "--to must be a directory or a postgresql:// URI");
  }
  return is_uri;
}

std::unique_ptr<ExportTarget> open_target(const ExportCommandOptions& options, const ExportKey& key) {
  return is_database(options.destination)
             ? open_postgresql_target(options.destination, key)
             : open_directory_target(options.destination, key,
                                     {options.rotate_bytes, from_seconds(options.rotate_interval_s)});
}

ExportSources list_sources(const std::string& destination, uint64_t cluster_id) {
  return is_database(destination) ? list_postgresql_sources(destination, cluster_id)
                                  : list_directory_sources(destination, cluster_id);
}

void run_export(const ExportCommandOptions& options) {
  const ClientConfig config = load_client_config(options.cluster);
  if (options.tenant.is_all_tenants && !has_admin_credential(config)) {
    throw Error(ExitCode::kAccessDenied, "--all-tenants needs an admin credential");
  }
  ExportOptions exporter = options.exporter;
  // A tenant's credential can neither see nor use an administrator's consumers.
  exporter.credential_kind = has_admin_credential(config) ? CredentialKind::kAdmin : CredentialKind::kConsumer;
  const ClusterMap map =
      wait_for_current_map(*std::make_unique<ClusterConnection>(config, exporter.credential_kind, exporter.timeout));
  exporter.initial_map = std::make_shared<ClusterMap>(map);
  const ExportSources sources = list_sources(options.destination, map.cluster_id);
  ConsumerInfo consumer = select_consumer(options, config, map, sources);
  // A refused command must not end a running exporter, nor create a consumer, which would fill the sink.
  const auto own_source = sources.find(consumer.name);
  const uint64_t first_id =
      own_source != sources.end() && own_source->second ? own_source->second->consumer_id : consumer.id;
  const auto select_others = [&](const ExportSources& candidates) {
    ExportSources others = select_predecessors(candidates, consumer, map.consumers);
    // A copy of this consumer's state under another name says nothing about what the destination has.
    std::erase_if(others, [&](const auto& entry) {
      return !is_valid_name(entry.first) || entry.second->consumer_id == first_id;
    });
    return others;
  };
  const ExportSources other_sources = select_others(sources);
  const std::unique_ptr<ExportTarget> target = open_target(options, {map.cluster_id, consumer.name});
  check_scope(target->get_initial_state(), consumer.tenant);
  const auto open_predecessor = [&](const std::string& name) {
    print_diagnostic("eagerpipe: skipping what consumer {} has exported to this destination\n", name);
    return open_target(options, {map.cluster_id, name, true});
  };
  // A directory's locks last, and may be refused. A database's epoch can be taken back by a predecessor that restarts,
  // until that sees this consumer's source.
  std::optional<Predecessors> predecessors;
  if (!is_database(options.destination)) {
    predecessors.emplace(other_sources, open_predecessor);
  }
  if (consumer.id == 0) {
    consumer = AdminClient(config).create_consumer(consumer.name, consumer.tenant);
    print_diagnostic("eagerpipe: created consumer {} for {}; the sink keeps results for it until it is deleted\n",
                     consumer.name, describe_scope(consumer.tenant));
  }
  exporter.subscription = {.consumer_id = consumer.id, .tenant = consumer.tenant};
  const ExportSource source = bind_source(exporter.subscription, *target);
  // This list follows the storing of the source, so of two exporters that start together, one sees the other.
  if (select_others(list_sources(options.destination, map.cluster_id)).size() > other_sources.size()) {
    throw Error(ExitCode::kFailure, "another consumer has begun to export to this destination; start the export again");
  }
  if (!predecessors) {
    predecessors.emplace(other_sources, open_predecessor);
  }
  exporter.is_first_consumer = source.consumer_id == consumer.id;
  catch_stop_signals();
  export_results(config, exporter, *target, *predecessors, get_stop_flag());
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
