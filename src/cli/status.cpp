#include <fmt/format.h>

#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "cluster/cluster_status.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

struct StatusOptions {
  std::filesystem::path cluster;
  std::string format;
};

std::string get_health_name(ExitCode status) {
  return status == ExitCode::kSuccess ? "healthy" : (status == ExitCode::kDegraded ? "degraded" : "unavailable");
}

TableRow describe_node(const json& node, const json* status) {
  const std::string host = node.value("host", "");
  TableRow row = {node["name"], host.empty() ? "-" : escape_for_terminal(host), node["state"]};
  if (status == nullptr) {
    return row;
  }
  if ((*status)["is_leader"]) {
    row.back() += ", leader";
  }
  const auto sum = [&](const char* group, const char* field) { return sum_node_shards(*status, group, field); };
  const bool has_log = node["role"] == kIngressRole || node["role"] == kSinkRole;
  row.push_back(fmt::format("{}", sum("role", "stream_count")));
  row.push_back(has_log ? fmt::format("{}/{}", node["primary_count"].get<int>(), node["copy_count"].get<int>()) : "-");
  row.push_back(has_log ? format_bytes(sum("log", "used_bytes")) : "-");
  row.push_back(
      fmt::format("{} of {}", format_bytes(sum("buffers", "peak_bytes")), format_bytes(sum("buffers", "limit_bytes"))));
  std::vector<std::string> ports;
  for (const json& port : (*status)["ports"]) {
    ports.push_back(format_bytes(port["sent_bytes"].get<double>() + port["received_bytes"].get<double>()));
  }
  row.push_back(fmt::format("{}", fmt::join(ports, ", ")));
  return row;
}

std::string format_reach(double seconds) {
  constexpr double kHourS = 3600;
  return seconds < 120           ? fmt::format("{:.0f} s", seconds)
         : seconds < 2 * kHourS  ? fmt::format("{:.0f} min", seconds / 60)
         : seconds < 48 * kHourS ? fmt::format("{:.1f} h", seconds / kHourS)
                                 : fmt::format("{:.1f} days", seconds / kHourS / 24);
}

void print_table(const ClusterSnapshot& snapshot, const ClusterHealth& health) {
  std::vector<TableRow> rows = {
      {"NODE", "HOST", "STATE", "STREAMS", "PRIMARY/ALL", "LOG", "PEAK BUFFERS", "BYTES PER PORT"}};
  json roles = snapshot.summary["roles"];
  roles.insert(roles.begin(), kControllerRole);
  for (const json& role : roles) {
    for (const json& node : snapshot.summary["nodes"]) {
      if (node["role"] == role && node["state"] != "removed") {
        rows.push_back(describe_node(node, snapshot.find_status(node["name"])));
      }
    }
  }
  fmt::print("{}\n", format_table(std::move(rows)));
  for (const auto& [role, partitions] : snapshot.summary["partitions"].items()) {
    fmt::print("{} partitions: {}, of which {} under-replicated, {} unavailable, {} moving\n", role,
               partitions["count"].get<int>(), partitions["under_replicated_count"].get<int>(),
               partitions["unavailable_count"].get<int>(), partitions["moving_count"].get<int>());
  }
  for (const auto& [name, status] : snapshot.statuses) {
    if (const json archive = status.value("archive", json()); !archive.is_null()) {
      fmt::print("packets on {}: the last {}, {} of {}\n", name, format_reach(archive["reach_s"]),
                 format_bytes(archive["used_bytes"]), format_bytes(archive["limit_bytes"]));
    }
  }
  fmt::print("cluster: {}\n", get_health_name(health.status));
  for (const std::string& problem : health.problems) {
    fmt::print("  {}\n", escape_for_terminal(problem));
  }
  for (const std::string& warning : health.warnings) {
    fmt::print("warning: {}\n", warning);
  }
}

void print_json(const ClusterSnapshot& snapshot, const ClusterHealth& health) {
  json report = snapshot.summary;
  report["health"] = get_health_name(health.status);
  report["problems"] = health.problems;
  report["warnings"] = health.warnings;
  for (json& node : report["nodes"]) {
    const json* status = node["state"] == "removed" ? nullptr : snapshot.find_status(node["name"]);
    node["status"] = status == nullptr ? json() : *status;
  }
  fmt::print("{}\n", report.dump(2, ' ', true));
}

void run_status(const StatusOptions& options) {
  const AdminClient client(load_client_config(options.cluster), 2s);
  const ClusterSnapshot snapshot = fetch_cluster_snapshot(client);
  const ClusterHealth health = check_health(client, snapshot);
  options.format == "json" ? print_json(snapshot, health) : print_table(snapshot, health);
  if (health.status != ExitCode::kSuccess) {
    flush_stdout();
    throw Error(health.status, "the cluster is " + get_health_name(health.status));
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App* const command = app.add_subcommand("status", "Show nodes, partitions and problems");
  add_cluster_option(*command, options->cluster);
  add_format_option(*command, options->format);
  command->footer("Exit status: 0 healthy and fully replicated, 10 degraded, 11 unavailable, 12 unreachable");
  command->callback([options] { run_status(*options); });
});

}  // namespace
}  // namespace eagerpipe
