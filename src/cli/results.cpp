#include <optional>

#include <fmt/core.h>

#include "base/diagnostics.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "cli/tenant_options.h"
#include "client/gap_detector.h"
#include "client/result_reader.h"
#include "export/event_filter.h"
#include "protocol/event_lines.h"

namespace eagerpipe {
namespace {

struct ResultsOptions {
  std::filesystem::path cluster;
  std::string stream_name;
  TenantOptions tenant;
  EventFilterOptions filter;
  bool is_followed = false;
  uint64_t awaited_stream_count = 0;
  double timeout_s = 60;
};

void print_lines(ByteView lines, EventFilter& filter) {
  if (filter.matches_all()) {
    write_to_stdout(to_text(lines));
    return;
  }
  for_each_line(lines, [&](std::string_view line) {
    if (filter.matches(line)) {
      write_to_stdout(line);
      write_to_stdout("\n");
    }
  });
}

void run_results(const ResultsOptions& options) {
  EventFilter filter(options.filter);
  const ClientConfig config = load_client_config(options.cluster);
  const std::string tenant = options.tenant.get_tenant(config);
  if (std::max(tenant.size(), options.stream_name.size()) > kMaxNameBytes) {
    throw Error(ExitCode::kUsage, fmt::format("--tenant and --stream have at most {} bytes", kMaxNameBytes));
  }
  const Duration timeout = from_seconds(options.timeout_s);
  const bool is_endless = options.is_followed && options.awaited_stream_count == 0;
  ClusterConnection connection(config, get_reader_kind(config, tenant), timeout);
  connection.wait_for_map();
  uint64_t ended_stream_count = 0;
  GapDetector gap_detector(!options.stream_name.empty());
  ResultReader reader(
      connection, {.subscription = {.tenant = tenant, .stream_name = options.stream_name}}, is_endless ? 0s : timeout,
      [&](const ResultHeader& header, std::optional<ByteView> lines) {
        if (lines) {
          gap_detector.record_result(header);
          print_lines(*lines, filter);
          ended_stream_count += header.is_last ? 1 : 0;
        }
      },
      [&](const ResultsMissing& missing) {
        gap_detector.check_missing_results(missing, reader.is_caught_up());
        reader.print_missing_results(missing);
      });
  const auto read_until = [&](const std::function<bool()>& is_done) {
    reader.run_until([&] {
      flush_stdout();
      return is_done();
    });
  };
  read_until([&] { return reader.is_caught_up(); });
  if (is_endless) {
    // A plugin may still emit the type, so this is no error.
    if (const std::string message = filter.describe_unknown_event_types(); !message.empty()) {
      print_diagnostic("eagerpipe: {}\n", message);
    }
    read_until([] { return false; });
  }
  read_until([&] {
    reader.check_no_partition_lost();
    return ended_stream_count >= options.awaited_stream_count;
  });
  if (const std::string message = filter.describe_unknown_event_types(); !message.empty()) {
    throw Error(ExitCode::kUsage, message);
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<ResultsOptions>();
  CLI::App* const command = app.add_subcommand("results", "Print a cluster's retained results as JSON Lines");
  command->footer(
      "Examples:\n"
      "  eagerpipe results --cluster DIR --stream monday.pcap --wait-streams 1\n"
      "  eagerpipe results --cluster DIR --follow --event-type alert --host 10.0.0.7");
  add_cluster_option(*command, options->cluster);
  command->add_option("--stream", options->stream_name, "Only the streams of this name");
  options->tenant.add_to(*command);
  command->add_flag("--follow", options->is_followed, "Keep printing new results");
  command->add_option("--wait-streams", options->awaited_stream_count, "Follow until this many streams have ended")
      ->check(CLI::Range(0U, UINT32_MAX));
  command->add_option("--event-type", options->filter.event_types, "Only events of these types")->delimiter(',');
  command->add_option("--host", options->filter.hosts, "Only events from or to these IP addresses or CIDR ranges")
      ->delimiter(',');
  command->add_option("--since", options->filter.since,
                      "Only events, and flows with packets, from this time on (ISO 8601, UTC)");
  command->add_option("--until", options->filter.until, "Only events, and flows with packets, before this time");
  command
      ->add_option("--timeout-s", options->timeout_s, "Give up on unavailable partitions after this long; 0 never does")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  command->callback([options] { run_results(*options); });
});

}  // namespace
}  // namespace eagerpipe
