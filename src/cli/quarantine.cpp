#include <algorithm>
#include <cstdio>
#include <memory>

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "access/admin_client.h"
#include "base/diagnostics.h"
#include "base/error.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/ingress_client.h"

namespace eagerpipe {
namespace {

struct QuarantineOptions {
  std::filesystem::path cluster;
  std::string tenant = "default";
  std::string stream;
  uint32_t generation = 0;
  uint64_t sequence = 0;
};

void list_chunks(const QuarantineOptions& options) {
  const IngressListing listing = list_ingress_items(AdminClient(load_client_config(options.cluster)), "quarantines");
  for (const nlohmann::json& chunk : listing.items) {
    fmt::print("{}\n", chunk.dump(-1, ' ', true));
  }
  listing.require_complete();
}

/// Returns some bytes from `request`'s offset on, or none if they are still being read.
std::string read_part(const AdminClient& client, const std::string& admin_url, const nlohmann::json& request) {
  for (const nlohmann::json& answer : client.post_json(admin_url, "/shards/read_quarantine", request)) {
    if (answer.is_null()) {
      continue;
    }
    std::string bytes;
    if (!answer.at("is_ready") ||
        (absl::Base64Unescape(answer.at("base64").get<std::string>(), &bytes) && !bytes.empty())) {
      return bytes;
    }
  }
  throw Error(ExitCode::kUnavailable, "the chunk's partition has moved or cannot be read; run the command again");
}

void export_chunk(const QuarantineOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  const auto [admin_url, chunks] =
      call_ingress_primary(client, "quarantines", {{"tenant", options.tenant}, {"name", options.stream}});
  for (nlohmann::json request : chunks) {
    if (request.at("tenant") == options.tenant && request.at("name") == options.stream &&
        request.at("generation") == options.generation && request.at("sequence") == options.sequence) {
      for (uint64_t offset = 0; offset < request.at("byte_count");) {
        request["offset"] = offset;
        const std::string bytes = read_part(client, admin_url, request);
        fmt::print("{}", bytes);
        offset += bytes.size();
      }
      return;
    }
  }
  throw Error(ExitCode::kBadInput,
              fmt::format("chunk {} of stream {:?} is not quarantined", options.sequence, options.stream));
}

size_t count_chunks(const AdminClient& client, const QuarantineOptions& options) {
  const nlohmann::json chunks =
      call_ingress_primary(client, "quarantines", {{"tenant", options.tenant}, {"name", options.stream}}).body;
  return std::ranges::count_if(chunks, [&](const nlohmann::json& chunk) {
    return chunk.at("tenant") == options.tenant && chunk.at("name") == options.stream;
  });
}

void delete_chunks(const QuarantineOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  if (count_chunks(client, options) == 0) {
    throw Error(ExitCode::kBadInput,
                fmt::format("stream {:?} of tenant {:?} has no quarantined chunk", options.stream, options.tenant));
  }
  const nlohmann::json answer =
      commit_ingress_request(client, "delete_quarantines", {{"tenant", options.tenant}, {"name", options.stream}});
  print_diagnostic("deleted {} chunks\n", answer.at("deleted_count").get<size_t>());
  if (const size_t count = count_chunks(client, options); count > 0) {
    print_diagnostic("{} chunks remain until the stream's next checkpoint; repeat the command then\n", count);
  }
}

void add_quarantine_command(CLI::App& app) {
  const auto options = std::make_shared<QuarantineOptions>();
  CLI::App* command = app.add_subcommand("quarantine", "Inspect chunks that made a stage fail")->require_subcommand(1);

  CLI::App* list = command->add_subcommand("list", "Print the quarantined chunks as JSON Lines");
  list->callback([options] { list_chunks(*options); });

  CLI::App* export_command = command->add_subcommand("export", "Write a quarantined chunk's raw bytes to stdout");
  export_command->add_option("--generation", options->generation)->capture_default_str();
  export_command->add_option("--sequence", options->sequence)->required();
  export_command->footer(
      "Example:\n  eagerpipe quarantine export --cluster demo --stream site.pcap --sequence 7 >chunk.bin");
  export_command->callback([options] { export_chunk(*options); });

  CLI::App* delete_command =
      command->add_subcommand("delete", "Delete a stream's quarantined chunks that precede its checkpoint");
  delete_command->callback([options] { delete_chunks(*options); });

  add_cluster_option(*list, options->cluster);
  for (CLI::App* subcommand : {export_command, delete_command}) {
    add_cluster_option(*subcommand, options->cluster);
    subcommand->add_option("--tenant", options->tenant)->capture_default_str();
    subcommand->add_option("--stream", options->stream)->required();
  }
}

const CommandRegistration kRegistration(add_quarantine_command);

}  // namespace
}  // namespace eagerpipe
