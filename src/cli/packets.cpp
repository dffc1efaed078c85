#include <fstream>
#include <iostream>

#include <absl/time/clock.h>
#include <fcntl.h>
#include <nlohmann/json.hpp>

#include "access/credentials.h"
#include "base/files.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/progress_line.h"
#include "cli/tenant_options.h"
#include "export/time_window.h"
#include "packets/archive_client.h"
#include "packets/manifest.h"

namespace eagerpipe {
namespace {

using Json = nlohmann::ordered_json;

/// The manifest has all.
constexpr size_t kMaxPrintedProblemCount = 20;

struct PacketsOptions {
  std::filesystem::path cluster;
  TenantOptions tenant;
  std::string stream_name;
  std::string events_path;
  std::vector<std::string> hosts;
  std::string since;
  std::string until;
  std::string expression;
  std::string output_path = "-";
  std::string manifest_path;
  double timeout_s = 30;
};

std::string dump_json(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::vector<FlowEvent> read_events(const PacketsOptions& options) {
  const bool is_stdin = options.events_path == "-";
  std::ifstream file(is_stdin ? "" : options.events_path);
  if (!is_stdin && !file) {
    throw Error(ExitCode::kBadInput, fmt::format("cannot read {}: {}", options.events_path, std::strerror(errno)));
  }
  std::ios::sync_with_stdio(false);
  std::vector<FlowEvent> events =
      read_flow_events(is_stdin ? std::cin : file, is_stdin ? "stdin" : options.events_path);
  std::erase_if(events, [&](const FlowEvent& event) {
    return (!options.tenant.tenant.empty() && event.stream.tenant != options.tenant.tenant) ||
           (!options.stream_name.empty() && event.stream.name != options.stream_name);
  });
  return events;
}

Json describe_query(const PacketsOptions& options, const PacketQuery& query) {
  const auto describe_text = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  const TimeRange& times = query.filter.times;
  return {{"tenant", describe_text(query.events ? options.tenant.tenant : query.tenant)},
          {"stream_name", describe_text(query.stream_name)},
          {"events", describe_text(options.events_path)},
          {"since", format_packet_time(times.min_ns)},
          {"until", format_packet_time(times.max_ns == INT64_MAX ? INT64_MAX : times.max_ns + 1)},
          {"hosts", options.hosts},
          {"filter", describe_text(options.expression)}};
}

TimeRange parse_times(const PacketsOptions& options) {
  const TimeWindow window = TimeWindow::parse_options(options.since, options.until);
  const int64_t until_ns = std::max(absl::ToUnixNanos(window.until), INT64_MIN + 1);
  return {absl::ToUnixNanos(window.since), until_ns == INT64_MAX ? INT64_MAX : until_ns - 1};
}

/// The analyst credential is preferred, so that the read log names that person.
CredentialKind choose_credential(const ClientConfig& config, const PacketQuery& query) {
  const auto is_own = [&](const FlowEvent& event) { return event.stream.tenant == config.tenant; };
  const bool is_own_tenant = query.events ? std::ranges::all_of(*query.events, is_own) : query.tenant == config.tenant;
  return !is_own_tenant && config.credentials.contains(CredentialKind::kAdmin) ? CredentialKind::kAdmin
                                                                               : CredentialKind::kAnalyst;
}

FileDescriptor create_file(const std::string& path) {
  FileDescriptor file(path == "-" ? dup(STDOUT_FILENO)
                                  : open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  check_file_operation(file.is_valid(), "create", path);
  return file;
}

void check_paths(const PacketsOptions& options) {
  if (options.output_path == "-" && isatty(STDOUT_FILENO) != 0) {
    throw Error(ExitCode::kUsage, "stdout is a terminal; give --output FILE, or pipe the packets to a program");
  }
  const auto is_same_file = [](const std::string& left, const std::string& right) {
    return !left.empty() && !right.empty() &&
           std::filesystem::weakly_canonical(std::filesystem::absolute(left)) ==
               std::filesystem::weakly_canonical(std::filesystem::absolute(right));
  };
  const std::string events_path = options.events_path == "-" ? "" : options.events_path;
  if (is_same_file(options.output_path, options.manifest_path) || is_same_file(events_path, options.output_path) ||
      is_same_file(events_path, options.manifest_path)) {
    throw Error(ExitCode::kUsage, "--events, --output and --manifest must be different files");
  }
}

void print_report(const Json& manifest) {
  std::vector<std::string> lines = manifest["problems"];
  std::ranges::transform(manifest["missing"], std::back_inserter(lines), format_missing_range);
  for (size_t index = 0; index < std::min(lines.size(), kMaxPrintedProblemCount); ++index) {
    print_diagnostic("eagerpipe: {}\n", escape_for_terminal(lines[index]));
  }
  if (lines.size() > kMaxPrintedProblemCount) {
    print_diagnostic("eagerpipe: {} more ranges are missing, which --manifest lists\n",
                     lines.size() - kMaxPrintedProblemCount);
  }
  uint64_t dropped_count = 0;
  for (const Json& range : manifest["dropped"]) {
    dropped_count += range["packet_count"].get<uint64_t>();
  }
  if (dropped_count > 0) {
    print_diagnostic("eagerpipe: the taps dropped {} packets of any flow within the selected ranges\n", dropped_count);
  }
}

void run_packets(const PacketsOptions& options) {
  check_paths(options);
  const ClientConfig config = load_client_config(options.cluster);
  PacketQuery query{.tenant = options.tenant.get_tenant(config),
                    .stream_name = options.stream_name,
                    .filter = {options.hosts, parse_times(options), options.expression}};
  if (std::max(query.tenant.size(), query.stream_name.size()) > kMaxNameBytes) {
    throw Error(ExitCode::kUsage, fmt::format("--tenant and --stream have at most {} bytes", kMaxNameBytes));
  }
  PacketFilter filter(query.filter);
  if (!options.events_path.empty()) {
    query.events = read_events(options);
  }
  query.description = dump_json(describe_query(options, query)).substr(0, ReadChunks::kMaxPurposeBytes);
  const CredentialKind kind = choose_credential(config, query);
  ArchiveClient client(config, kind, from_seconds(options.timeout_s));
  query.reassembly_settings = fetch_reassembly_settings(client);

  const bool has_manifest = !options.manifest_path.empty();
  const FileDescriptor manifest_file = has_manifest ? create_file(options.manifest_path) : FileDescriptor();
  const FileDescriptor output = create_file(options.output_path);
  PcapngWriter writer(output.get(), options.output_path == "-" ? "stdout" : options.output_path, has_manifest);
  ProgressLine progress;
  double read_bytes = 0;
  const QueryReport report = run_packet_query(client, query, filter, writer, [&](size_t byte_count) {
    read_bytes += static_cast<double>(byte_count);
    progress.update([&](double elapsed_s) {
      return fmt::format("{} packets written, {} read, {}/s", writer.get_packet_count(), format_bytes(read_bytes),
                         format_bytes(read_bytes / elapsed_s));
    });
  });
  writer.finish();
  progress.clear();

  Json manifest = {{"query", describe_query(options, query)},
                   {"time", format_packet_time(absl::GetCurrentTimeNanos())},
                   {"cluster_id", fmt::format("{:016x}", client.get_map().cluster_id)},
                   {"credential_id", parse_credential(config.get_credential(kind)).value().credential_id},
                   {"output",
                    {{"path", options.output_path},
                     {"sha256", has_manifest ? writer.finish_sha256() : ""},
                     {"bytes", writer.get_byte_count()},
                     {"packet_count", writer.get_packet_count()}}}};
  manifest.update(describe_report(query, report));
  if (has_manifest) {
    write_all_bytes(manifest_file.get(), to_bytes(dump_json(manifest, 2) + "\n"), options.manifest_path);
  }
  print_report(manifest);
  const std::string summary = fmt::format("wrote {} packets, {}", writer.get_packet_count(),
                                          format_bytes(static_cast<double>(writer.get_byte_count())));
  if (!report.is_complete()) {
    throw Error(ExitCode::kUnavailable, summary + ", but packets may be missing");
  }
  print_diagnostic("{}\n", summary);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<PacketsOptions>();
  CLI::App* const command = app.add_subcommand("packets", "Write a cluster's retained packets as pcapng");
  command->footer(
      "Examples:\n"
      "  eagerpipe results --cluster DIR --event-type alert |\n"
      "    eagerpipe packets --cluster DIR --events - --output alerts.pcapng --manifest alerts.json\n"
      "  eagerpipe packets --cluster DIR --host 10.1.0.0/16 --since 2h --filter 'port 445' | tshark -r -\n"
      "Exit status: 11 if a part has expired or is unavailable; the rest is written");
  add_cluster_option(*command, options->cluster);
  options->tenant.add_to(*command);
  command->add_option("--stream", options->stream_name, "Only the streams of this name");
  command->add_option("--events", options->events_path, "Only the whole flows of these results; - is stdin");
  command->add_option("--host", options->hosts, "Only packets from or to these IP addresses or CIDR ranges")
      ->delimiter(',');
  command->add_option("--since", options->since, "Only packets from this time on (ISO 8601, UTC; or 2h, 1d ago)");
  command->add_option("--until", options->until, "Only packets before this time");
  command->add_option("--filter", options->expression, "Only packets that match this expression of tcpdump");
  command->add_option("--output", options->output_path, "The pcapng file; - is stdout")->capture_default_str();
  command->add_option("--manifest", options->manifest_path,
                      "A JSON file with the query, the output's SHA-256, and what is missing");
  command->add_option("--timeout-s", options->timeout_s, "Give up on a node that does not answer for this long")
      ->check(CLI::Range(0.1, 1e6))
      ->capture_default_str();
  command->callback([options] { run_packets(*options); });
});

}  // namespace
}  // namespace eagerpipe
