#include <algorithm>
#include <thread>

#include <fmt/format.h>
#include <unistd.h>

#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "cluster/tail_monitor.h"

namespace eagerpipe {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr size_t kListedStreamCount = 5;
/// A role that is less busy than this limits nothing.
constexpr double kBottleneckFraction = 0.7;

struct TopOptions {
  std::filesystem::path cluster;
  double interval_s = 1;
  size_t count = 0;
};

/// What the nodes of one role did between two snapshots.
struct RoleActivity {
  size_t node_count = 0;
  double shard_count = 0;
  double stream_count = 0;
  double idle_s = 0;
  double backpressured_s = 0;
  /// A stage may occupy its shard without using the processor.
  double stage_busy_s = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
  /// By port index: the most bytes that one node moved in one direction.
  std::vector<double> max_port_bytes;

  void add(const json& before, const json& after) {
    ++node_count;
    shard_count += after["shards"].size();
    stream_count += sum_node_shards(after, "role", "stream_count");
    backpressured_s +=
        sum_node_shards(after, "role", "backpressured_s") - sum_node_shards(before, "role", "backpressured_s");
    stage_busy_s += sum_node_shards(after, "role", "busy_s") - sum_node_shards(before, "role", "busy_s");
    for (size_t shard = 0; shard < after["shards"].size(); ++shard) {
      idle_s += get_growth(before["shards"][shard], after["shards"][shard], "idle_s");
    }
    max_port_bytes.resize(std::max(max_port_bytes.size(), after["ports"].size()));
    for (size_t port = 0; port < after["ports"].size(); ++port) {
      const double sent = get_growth(before["ports"][port], after["ports"][port], "sent_bytes");
      const double received = get_growth(before["ports"][port], after["ports"][port], "received_bytes");
      sent_bytes += sent;
      received_bytes += received;
      max_port_bytes[port] = std::max({max_port_bytes[port], sent, received});
    }
  }

  static double get_growth(const json& before, const json& after, const char* field) {
    return after[field].get<double>() - before[field].get<double>();
  }
};

RoleActivity measure_role(const json& role, const ClusterSnapshot& before, const ClusterSnapshot& after) {
  RoleActivity activity;
  for (const auto& [name, status] : after.statuses) {
    const json* earlier = before.find_status(name);
    if (status["role"] == role && earlier != nullptr && (*earlier)["pid"] == status["pid"]) {
      activity.add(*earlier, status);
    }
  }
  return activity;
}

std::string format_roles(const ClusterSnapshot& before, const ClusterSnapshot& after, double elapsed_s) {
  const auto format_rate = [&](double byte_count) { return fmt::format("{:.1f}", byte_count * 8e-6 / elapsed_s); };
  const auto format_share = [](double fraction) { return fmt::format("{:.0f}%", 100 * fraction); };
  std::vector<TableRow> rows = {{"ROLE", "NODES", "STREAMS", "IN Mb/s", "OUT Mb/s", "BUSY", "BACKPRESSURED", "IDLE",
                                 "BUSIEST NODE PER PORT, Mb/s"}};
  std::pair<double, std::string> bottleneck = {kBottleneckFraction, "none"};
  for (const json& role : after.summary["roles"]) {
    const RoleActivity activity = measure_role(role, before, after);
    const double total_s = elapsed_s * std::max(activity.shard_count, 1.0);
    const double loop_busy_s = elapsed_s * activity.shard_count - activity.idle_s;
    const double busy = std::clamp(std::max(loop_busy_s, activity.stage_busy_s) / total_s, 0.0, 1.0);
    const double backpressured = std::clamp(activity.backpressured_s / total_s, 0.0, 1 - busy);
    std::vector<std::string> ports;
    std::ranges::transform(activity.max_port_bytes, std::back_inserter(ports), format_rate);
    rows.push_back({role, std::to_string(activity.node_count), fmt::format("{}", activity.stream_count),
                    format_rate(activity.received_bytes), format_rate(activity.sent_bytes), format_share(busy),
                    format_share(backpressured), format_share(1 - busy - backpressured),
                    fmt::format("{}", fmt::join(ports, ", "))});
    bottleneck = std::max(bottleneck, {busy, role});
  }
  return fmt::format("{}\nbottleneck: {}\n", format_table(std::move(rows)), bottleneck.second);
}

/// Every stream passes the first stage, whose input is the tap's bytes.
std::string format_heaviest_streams(const ClusterSnapshot& snapshot) {
  std::vector<json> streams;
  for (const auto& [name, status] : snapshot.statuses) {
    for (const json& shard : status["shards"]) {
      if (status["role"] == snapshot.summary["roles"][1] && shard["role"].contains("heaviest_streams")) {
        std::ranges::copy(shard["role"]["heaviest_streams"], std::back_inserter(streams));
      }
    }
  }
  std::ranges::sort(streams, std::greater{}, [](const json& stream) { return stream["bytes_per_s"].get<double>(); });
  streams.resize(std::min(streams.size(), kListedStreamCount));
  std::vector<TableRow> rows = {{"TENANT", "STREAM", "Mb/s"}};
  for (const json& stream : streams) {
    rows.push_back(
        {stream["tenant"], stream["name"], fmt::format("{:.1f}", stream["bytes_per_s"].get<double>() * 8e-6)});
  }
  return format_table(std::move(rows));
}

void run_top(const TopOptions& options) {
  const AdminClient client(load_client_config(options.cluster), 1s);
  TimePoint before_time = Clock::now();
  ClusterSnapshot before = fetch_cluster_snapshot(client);
  TailMonitor tail_monitor(before.summary);
  const std::string tail_subject = fmt::format("chunks in the last {} s", TailMonitor::kWindow.count());
  for (size_t index = 0; options.count == 0 || index < options.count; ++index) {
    std::this_thread::sleep_until(before_time + from_seconds(options.interval_s));
    const TimePoint after_time = Clock::now();
    ClusterSnapshot after = fetch_cluster_snapshot(client);
    const char* const clear_screen = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "";
    fmt::print("{}{}\n{}{}\n", clear_screen, format_roles(before, after, to_seconds(after_time - before_time)),
               format_tail(tail_subject, tail_monitor.fetch_tail(client, after)), format_heaviest_streams(after));
    flush_stdout();
    before = std::move(after);
    before_time = after_time;
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App* const command = app.add_subcommand(
      "top", "Show live load per role and port, where the slowest chunks wait, and the heaviest streams");
  add_cluster_option(*command, options->cluster);
  command->add_option("--interval-s", options->interval_s, "Time between updates")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  command->add_option("--count", options->count, "Exit after this many updates; default: never");
  command->footer("Example: eagerpipe top --cluster /tmp/demo");
  command->callback([options] { run_top(*options); });
});

}  // namespace
}  // namespace eagerpipe
