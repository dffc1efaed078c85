#include <fmt/format.h>

#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cluster/ingress_client.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

struct TapCommandOptions {
  std::filesystem::path cluster;
  std::string format;
  std::string tenant;
};

TableRow format_tap(const json& tap) {
  const auto format_text = [&](const char* key) { return tap[key].is_null() ? "-" : tap[key].get<std::string>(); };
  const json& age_s = tap["last_packet_age_s"];
  const json& spool_bytes = tap["spool_bytes"];
  return {tap["tenant"],
          tap["name"],
          tap["state"],
          format_text("address"),
          format_text("host"),
          format_text("version"),
          age_s.is_null() ? "-" : age_s.dump() + " s ago",
          fmt::format("{:.1f}", tap["bytes_per_s"].get<double>() * 8 / 1e6),
          spool_bytes.is_null()
              ? "-"
              : fmt::format("{:.0f}%", 100 * spool_bytes.get<double>() / tap["spool_limit_bytes"].get<double>()),
          tap["dropped_packet_count"].dump(),
          format_text("busy_reason")};
}

void list_taps(const TapCommandOptions& options) {
  const IngressListing listing = list_ingress_items(AdminClient(load_client_config(options.cluster)), "streams");
  json taps = json::array();
  std::vector<TableRow> rows = {{"TENANT", "STREAM", "STATE", "ADDRESS", "HOST", "VERSION", "LAST PACKET", "MBIT/S",
                                 "SPOOL", "DROPPED", "BUSY REASON"}};
  for (const json& stream : listing.items) {
    if (!stream.contains("tap") || (!options.tenant.empty() && stream["tenant"] != options.tenant)) {
      continue;
    }
    json& tap = taps.emplace_back(stream["tap"]);
    for (const char* key : {"tenant", "name", "generation", "bytes_per_s", "dropped_packet_count"}) {
      tap[key] = stream[key];
    }
    rows.push_back(format_tap(tap));
  }
  fmt::print("{}", options.format == "json" ? taps.dump(2, ' ', true) + "\n" : format_table(std::move(rows)));
  listing.require_complete();
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<TapCommandOptions>();
  CLI::App* const list = app.add_subcommand("tap", "Show the health of taps")
                             ->require_subcommand(1)
                             ->add_subcommand("list", "Print the tap of each open stream");
  add_cluster_option(*list, options->cluster);
  add_format_option(*list, options->format);
  list->add_option("--tenant", options->tenant, "Default: all tenants");
  list->footer("Example: eagerpipe tap list --cluster /tmp/demo --tenant acme");
  list->callback([options] { list_taps(*options); });
});

}  // namespace
}  // namespace eagerpipe
