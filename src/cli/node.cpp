#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/diagnostics.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/progress_line.h"
#include "cluster/cluster_status.h"
#include "node/run_node.h"
#include "packets/archive_client.h"
#include "packets/archive_copier.h"

namespace eagerpipe {
namespace {

struct NodeOptions {
  std::filesystem::path config_path;
  std::vector<std::string> settings;
  std::filesystem::path cluster;
  std::string name;
  bool is_cancelled = false;
  double timeout_s = 300;
};

NodeConfig load_node_config(const NodeOptions& options) {
  toml::table document = parse_toml_file(options.config_path);
  for (const std::string& assignment : options.settings) {
    apply_assignment(document, assignment);
  }
  ConfigReader reader(std::move(document), options.config_path);
  return read_node_config(reader);
}

/// A node that starts with its machine may precede the name service or the right time of day.
NodeConfig wait_for_node_config(const NodeOptions& options) {
  while (true) {
    try {
      return load_node_config(options);
    } catch (const Error& error) {
      if (error.get_exit_code() != ExitCode::kUnavailable) {
        throw;
      }
      spdlog::warn("{}; trying again", error.what());
      std::this_thread::sleep_for(2s);
    }
  }
}

/// `drain_version` is the first map version with the drain. Throws Error if the drain has ended otherwise.
bool is_drained(const AdminClient& client, const std::string& name, const std::string& admin_url,
                uint64_t drain_version) {
  const nlohmann::json status = client.get_json(admin_url, "/status");
  if (status["name"] != name) {
    throw Error(ExitCode::kFailure, fmt::format("node {} keeps draining, but node {} answers at its admin.advertise {}",
                                                name, status["name"].get<std::string>(), admin_url));
  }
  const nlohmann::json summary = client.get_json(admin_url, "/summary");
  if (status["node_id"].is_null() || status["map_version"] < drain_version) {
    return false;
  }
  const nlohmann::json& node = summary["nodes"].at(status["node_id"].get<size_t>());
  if (node["state"] == "up") {
    throw Error(ExitCode::kFailure, fmt::format("node {} is not drained: it has restarted, or the drain was cancelled",
                                                node["name"].get<std::string>()));
  }
  return node["state"] != "down" && node["copy_count"] == 0 && sum_node_shards(status, "role", "stream_count") == 0;
}

void copy_packets(const ClientConfig& config, NodeId node, double archive_bytes) {
  ArchiveClient client(config, CredentialKind::kAdmin, 60s);
  ProgressLine progress;
  const uint64_t byte_count = copy_archive(client, node, [&](uint64_t copied_bytes) {
    progress.update([&](double /*elapsed_s*/) {
      return fmt::format("{} of packets copied; the archive has {}", format_bytes(static_cast<double>(copied_bytes)),
                         format_bytes(archive_bytes));
    });
  });
  progress.clear();
  print_diagnostic("copied {} of packets to other nodes\n", format_bytes(static_cast<double>(byte_count)));
}

void drain_node(const NodeOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  const nlohmann::json answer =
      client.call_controller("drain_node", {{"name", options.name}, {"cancel", options.is_cancelled}});
  if (options.is_cancelled) {
    return;
  }
  const auto deadline = std::chrono::steady_clock::now() + from_seconds(options.timeout_s);
  while (!is_drained(client, options.name, answer.at("admin_url"), answer.at("map_version"))) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(ExitCode::kFailure, fmt::format("node {} still has work after {} s, and keeps draining", options.name,
                                                  options.timeout_s));
    }
    std::this_thread::sleep_for(100ms);
  }
  if (const nlohmann::json status = client.get_json(answer.at("admin_url"), "/status"); status.contains("archive")) {
    copy_packets(client.get_config(), status["node_id"], status["archive"]["used_bytes"]);
  }
  print_diagnostic("node {} is drained\n", options.name);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App* const node = app.add_subcommand("node", "Run, drain or remove one node")->require_subcommand(1);

  CLI::App* const run = node->add_subcommand("run", "Run a node; SIGTERM drains it first, SIGINT stops it at once");
  run->add_option("--config", options->config_path, "The node's TOML file")->required();
  run->add_option("--set", options->settings, "KEY=VALUE: overrides a setting of the file");
  run->footer("Example: eagerpipe node run --config /etc/eagerpipe/node.toml");
  run->callback([options] { run_node(wait_for_node_config(*options)); });

  CLI::App* const drain = node->add_subcommand("drain", "Move all work off a node, and copy its retained packets");
  add_cluster_option(*drain, options->cluster);
  drain->add_option("NAME", options->name, "The node")->required();
  drain->add_flag("--cancel", options->is_cancelled, "Give the node work again");
  drain->add_option("--timeout-s", options->timeout_s, "Longest wait for the work to move")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  drain->footer("Example: eagerpipe node drain --cluster /tmp/demo ingress-2");
  drain->callback([options] { drain_node(*options); });

  CLI::App* const remove = node->add_subcommand("remove", "Forget a node that is drained or down");
  add_cluster_option(*remove, options->cluster);
  remove->add_option("NAME", options->name, "The node")->required();
  remove->callback([options] {
    AdminClient(load_client_config(options->cluster)).call_controller("remove_node", {{"name", options->name}});
  });
});

}  // namespace
}  // namespace eagerpipe
