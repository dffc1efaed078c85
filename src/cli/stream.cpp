#include <algorithm>

#include <fmt/format.h>

#include "base/diagnostics.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/cluster_status.h"
#include "cluster/ingress_client.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

struct StreamOptions {
  std::filesystem::path cluster;
  std::string format;
  std::string tenant;
  std::string name;
  std::optional<uint32_t> generation;
};

void name_route_nodes(const AdminClient& client, std::vector<json>& streams) {
  const json summary = fetch_map_summary(client);
  for (json& stream : streams) {
    for (json& hop : stream["route"]) {
      hop = hop < summary["nodes"].size() ? summary["nodes"][hop.get<size_t>()]["name"] : "?";
    }
  }
}

[[noreturn]] void report_unknown_stream(const std::string& tenant, const std::string& name) {
  throw Error(ExitCode::kBadInput, fmt::format("tenant {:?} has no stream {:?}", tenant, name));
}

std::string get_tenant(const StreamOptions& options, const AdminClient& client) {
  return options.tenant.empty() ? client.get_config().tenant : options.tenant;
}

void print_streams(const std::vector<json>& streams, const std::string& format) {
  if (format == "json") {
    return fmt::print("{}\n", json(streams).dump(2, ' ', true));
  }
  std::vector<TableRow> rows = {
      {"TENANT", "NAME", "GENERATION", "STATE", "CHUNKS", "RESULTS", "BYTES", "RATE", "DROPPED", "PROBLEM"}};
  for (const json& stream : streams) {
    rows.push_back({stream["tenant"], stream["name"], stream["generation"].dump(), stream["state"],
                    stream["accepted_count"].dump(), stream["result_count"].dump(),
                    format_bytes(stream["accepted_bytes"]), format_bytes(stream["bytes_per_s"]) + "/s",
                    stream["dropped_packet_count"].dump(), stream["problem"]});
  }
  fmt::print("{}", format_table(std::move(rows)));
}

void list_streams(const StreamOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  IngressListing listing = list_ingress_items(client, "streams");
  std::erase_if(listing.items,
                [&](const json& stream) { return !options.tenant.empty() && stream["tenant"] != options.tenant; });
  name_route_nodes(client, listing.items);
  print_streams(listing.items, options.format);
  listing.require_complete();
}

/// An open generation has no successor, whatever an older tombstone says.
json fetch_latest_generation(const StreamOptions& options, const AdminClient& client) {
  const std::string tenant = get_tenant(options, client);
  const std::vector<json> generations =
      call_ingress_primary(client, "streams", {{"tenant", tenant}, {"name", options.name}}).body;
  if (generations.empty()) {
    report_unknown_stream(tenant, options.name);
  }
  return std::ranges::max(generations, {}, [](const json& stream) {
    return std::pair(stream["state"] == "open", stream["generation"].get<uint32_t>());
  });
}

void describe_stream(const StreamOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  std::vector<json> streams(1, fetch_latest_generation(options, client));
  name_route_nodes(client, streams);
  fmt::print("{}\n", streams.front().dump(2, ' ', true));
}

/// Returns the answer of the shard that has the stream.
json send_stream_request(const StreamOptions& options, const std::string& request) {
  const AdminClient client(load_client_config(options.cluster));
  json arguments = {{"tenant", get_tenant(options, client)}, {"name", options.name}};
  // A repetition of the request must not apply to the generation that the stream's tap opens next.
  arguments["generation"] =
      options.generation ? json(*options.generation) : fetch_latest_generation(options, client)["generation"];
  json answer = commit_ingress_request(client, request, arguments);
  if (!answer["is_found"]) {
    report_unknown_stream(arguments["tenant"], options.name);
  }
  return answer;
}

void close_stream(const StreamOptions& options) {
  send_stream_request(options, "close_stream");
}

void abort_stream(const StreamOptions& options) {
  const json answer = send_stream_request(options, "abort_stream");
  if (answer["is_finished"]) {
    print_diagnostic("Generation {} has already finished.\n", answer["generation"].dump());
  } else {
    print_diagnostic("Aborting generation {}; up to {} chunks without a result are discarded.\n",
                     answer["generation"].dump(), answer["discarded_count"].dump());
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<StreamOptions>();
  CLI::App* const stream =
      app.add_subcommand("stream", "List, describe, close or abort streams")->require_subcommand(1);

  CLI::App* const list = stream->add_subcommand("list", "List the streams that ingress knows");
  add_cluster_option(*list, options->cluster);
  add_format_option(*list, options->format);
  list->add_option("--tenant", options->tenant, "Default: all tenants");
  list->callback([options] { list_streams(*options); });

  const auto add_command = [&](const char* name, const char* description, void (*run)(const StreamOptions&)) {
    CLI::App* const command = stream->add_subcommand(name, description);
    add_cluster_option(*command, options->cluster);
    command->add_option("NAME", options->name, "The stream")->required();
    command->add_option("--tenant", options->tenant, "Default: the credential's tenant");
    command->footer(fmt::format("Example: eagerpipe stream {} --cluster /tmp/demo capture.pcap", name));
    command->callback([options, run] { run(*options); });
    return command;
  };
  add_command("describe", "Print the positions and route of a stream's latest generation as JSON", describe_stream);
  add_command("close", "End a stream whose tap is gone, so that its open flows are reported", close_stream);
  add_command("abort", "End a stream that cannot continue, and discard its chunks that have no result", abort_stream)
      ->add_option("--generation", options->generation, "Default: the latest");
});

}  // namespace
}  // namespace eagerpipe
