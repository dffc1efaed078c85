#include <map>
#include <thread>

#include <fmt/format.h>

#include "access/admin_client.h"
#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_init.h"
#include "cluster/cluster_status.h"
#include "node/node_config.h"
#include "pipeline/pipeline_config.h"

namespace eagerpipe {
namespace {

struct ClusterOptions {
  std::filesystem::path cluster;
  std::filesystem::path config_path;
  std::string name;
  std::vector<std::string> hosts;
  bool replaces_files = false;
};

ClusterInitOptions read_init_options(const std::filesystem::path& path) {
  ConfigReader reader(path);
  ClusterInitOptions options{.pipeline = parse_pipeline_config(reader.get_document(), path.parent_path())};
  reader.take("pipeline");
  reader.visit("cluster.partition_count", options.partition_count, 1, kMaxPartitionCount);
  reader.visit("cluster.tls", options.is_tls_enabled);
  reader.visit("cluster.controllers", options.controllers);
  if (options.controllers.empty()) {
    reader.reject("cluster.controllers", "the first address in network.advertise of each controller");
  }
  std::vector<Address> admin_addresses;
  reader.visit("cluster.controller_admin_addresses", admin_addresses);
  if (admin_addresses.size() != options.controllers.size()) {
    reader.reject("cluster.controller_admin_addresses", "admin.advertise of each controller");
  }
  for (const Address& address : admin_addresses) {
    options.client.controller_urls.push_back(format_url(address, options.is_tls_enabled));
  }
  std::vector<Address> seeds;
  reader.visit("cluster.seeds", seeds);
  for (const Address& seed : seeds) {
    options.client.seeds.push_back({seed});
  }
  reader.reject_unread_keys();
  return options;
}

/// Polls the counter `field` of the leader's status until it is 0, or has not changed for `progress_timeout`. Returns
/// it.
size_t wait_for_partitions(const AdminClient& client, const std::string& field, Duration progress_timeout) {
  constexpr Duration kPollInterval = 100ms;
  size_t previous_count = 0;
  for (Duration elapsed{}; true; std::this_thread::sleep_for(kPollInterval)) {
    const size_t count = client.call_controller("status").at(field);
    elapsed = count == std::exchange(previous_count, count) ? elapsed + kPollInterval : Duration{};
    if (count == 0 || elapsed >= progress_timeout) {
      return count;
    }
  }
}

/// Sends the request, and prints what it may have lost.
nlohmann::json request_recovery(const AdminClient& client) {
  nlohmann::json answer = client.call_controller("recover");
  if (answer["is_map_restored"]) {
    print_diagnostic("the map is restored from the nodes that have connected\n");
  }
  std::map<std::pair<std::string, std::string>, std::vector<PartitionId>> partitions_by_loss;
  for (const nlohmann::json& loss : answer.at("partitions")) {
    partitions_by_loss[{loss.at("role"), loss.at("copies")}].push_back(loss.at("partition"));
  }
  for (const auto& [loss, partitions] : partitions_by_loss) {
    print_diagnostic("{} partition{} {} may have lost entries: {}\n", loss.first, partitions.size() > 1 ? "s" : "",
                     fmt::join(partitions, ", "), loss.second);
  }
  return answer;
}

void print_unavailable_partitions(const AdminClient& client) {
  for (const std::string& problem : describe_unavailable_partitions(fetch_map_summary(client))) {
    print_diagnostic("{}\n", problem);
  }
}

void recover_cluster(const ClusterOptions& options) {
  // In this time, holders that have lost nothing compare their copies and continue by themselves.
  constexpr Duration kComparisonTime = 2s;
  constexpr Duration kMergeTimeout = 60s;
  const AdminClient client(load_client_config(options.cluster));
  const nlohmann::json answer = request_recovery(client);
  size_t partition_count = answer.at("partition_count");
  if (!answer.at("is_complete")) {
    std::this_thread::sleep_for(kComparisonTime);
    wait_for_partitions(client, "inactive_partition_count", kComparisonTime);
    partition_count += request_recovery(client).at("partition_count").get<size_t>();
  }
  if (const size_t count = wait_for_partitions(client, "recovering_partition_count", kMergeTimeout)) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("{} partitions are still being recovered, and may still lose entries; `status` shows what "
                            "they wait for",
                            count));
  }
  const size_t inactive_count = wait_for_partitions(client, "inactive_partition_count", kComparisonTime);
  print_unavailable_partitions(client);
  if (inactive_count > 0) {
    throw Error(ExitCode::kUnavailable,
                fmt::format("{} partitions are not recovered, and keep their copies; start their nodes or new nodes of "
                            "their role, and repeat the command if they stay unavailable",
                            inactive_count));
  }
  if (const size_t count = wait_for_partitions(client, "stalled_partition_count", kComparisonTime)) {
    throw Error(
        ExitCode::kUnavailable,
        fmt::format(
            "the loss is accepted in {} partitions, but {} stay unavailable until a second node of their role runs",
            partition_count, count));
  }
  print_diagnostic("{} partitions continue with the data that is left\n", partition_count);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App* const cluster = app.add_subcommand("cluster", "Create or recover a cluster")->require_subcommand(1);

  CLI::App* const init = cluster->add_subcommand("init", "Create the map, secret, credentials and TLS authority");
  init->add_option("--cluster", options->cluster, "Directory for the new files")->required();
  init->add_option("--config", options->config_path, "TOML file with the controllers and the pipeline")->required();
  init->footer(R"(Example of the TOML file:
  [cluster]
  controllers = ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
  controller_admin_addresses = ["10.0.0.1:7300", "10.0.0.2:7300", "10.0.0.3:7300"])");
  init->callback([options] { init_cluster(options->cluster, read_init_options(options->config_path)); });

  CLI::App* const certify =
      cluster->add_subcommand("certify", "Write tls/NAME.pem and tls/NAME.key for a node or etcd");
  certify->add_option("--cluster", options->cluster, "The directory of `cluster init`")->required();
  certify->add_option("NAME", options->name, "Name of the certificate")->required();
  certify->add_option("HOST", options->hosts, "IP addresses or DNS names of its admin API or etcd URLs")->required();
  certify->add_flag("--replace", options->replaces_files, "Overwrite the existing key and certificate of NAME");
  certify->footer("Example: eagerpipe cluster certify --cluster production ingress-0 10.0.0.10");
  certify->callback(
      [options] { issue_certificate(options->cluster, options->name, options->hosts, options->replaces_files); });

  CLI::App* const recover = cluster->add_subcommand(
      "recover", "Stop waiting for nodes that will not return, and continue without their data");
  add_cluster_option(*recover, options->cluster);
  recover->add_flag("--accept-data-loss")
      ->description("Confirms that accepted chunks and results may be lost")
      ->required();
  recover->callback([options] { recover_cluster(*options); });
});

}  // namespace
}  // namespace eagerpipe
