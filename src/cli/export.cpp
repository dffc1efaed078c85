#include <algorithm>

#include <fmt/core.h>

#include "access/admin_client.h"
#include "access/credentials.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/stop_flag.h"
#include "client/result_reader.h"
#include "export/exporter.h"

namespace eagerpipe {
namespace {

struct ExportCommandOptions {
  std::filesystem::path cluster;
  std::string consumer_name;
  std::string destination;
  uint64_t rotate_bytes = 256'000'000;
  double rotate_interval_s = 5;
  ExportOptions exporter;
};

ConsumerInfo find_or_create_consumer(const ClientConfig& config, const ClusterMap& map, const std::string& name) {
  const auto consumer = std::ranges::find(map.consumers, name, &ConsumerInfo::name);
  if (consumer != map.consumers.end()) {
    return *consumer;
  }
  ConsumerInfo created = AdminClient(config).create_consumer(name, config.tenant);
  fmt::print(stderr, "eagerpipe: created consumer {}; the sink keeps results for it until it is deleted\n", name);
  return created;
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
  ExportOptions exporter = options.exporter;
  const ClusterMap map = ClusterConnection(config, CredentialKind::kConsumer, exporter.timeout).wait_for_map();
  // The destination is checked first, because a consumer that nobody reads would fill the sink.
  const std::unique_ptr<ExportTarget> target = open_target(options, {map.cluster_id, options.consumer_name});
  const ConsumerInfo consumer = find_or_create_consumer(config, map, options.consumer_name);
  exporter.credential_kind = get_reader_kind(config, consumer.tenant);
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
