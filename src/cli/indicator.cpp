#include <fmt/format.h>

#include "access/admin_client.h"
#include "access/digest.h"
#include "base/diagnostics.h"
#include "base/files.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/tenant_options.h"
#include "cluster/cluster_status.h"
#include "cluster/parallel_requests.h"
#include "pipeline/indicator_loader.h"
#include "stages/classification/classification_stage.h"

namespace eagerpipe {
namespace {

using nlohmann::json;

constexpr Duration kTransferTimeout = 30s;
constexpr size_t kMaxReportedLineCount = 5;

struct IndicatorOptions {
  std::filesystem::path cluster;
  TenantOptions tenant;
  std::string name;
  std::filesystem::path input;
  std::filesystem::path output;
  std::string format;
  bool skips_invalid_lines = false;
};

std::shared_ptr<const IndicatorSet> read_input(const IndicatorOptions& options) {
  size_t invalid_count = 0;
  std::shared_ptr<const IndicatorSet> set;
  try {
    set = read_indicator_file(options.input == "-" ? "/dev/stdin" : options.input, [&](const std::string& description) {
      if (++invalid_count <= kMaxReportedLineCount) {
        print_diagnostic("eagerpipe: {}, {}\n", options.input.string(), description);
      }
    });
  } catch (const std::invalid_argument& error) {
    throw Error(ExitCode::kBadInput, error.what());
  }
  if (invalid_count > 0 && !options.skips_invalid_lines) {
    throw Error(ExitCode::kBadInput, fmt::format("invalid lines: {}; --skip-invalid takes the others", invalid_count));
  }
  // A failed download must not replace a set.
  if (set->get_entry_count() == 0) {
    throw Error(ExitCode::kBadInput, options.input.string() + " has no indicator; `indicator delete` empties a set");
  }
  print_diagnostic("the set has {} entries{}\n", set->get_entry_count(),
                   invalid_count > 0 ? fmt::format("; {} lines were skipped", invalid_count) : "");
  return set;
}

/// Calls `send_request` with the admin URL of each running node of `role`. Returns the number of successes.
size_t send_to_role(const json& summary, std::string_view role,
                    const std::function<void(const std::string&)>& send_request) {
  std::vector<json> nodes;
  std::ranges::copy_if(summary.at("nodes"), std::back_inserter(nodes), [&](const json& node) {
    return node.at("role") == role && (node.at("state") == "up" || node.at("state") == "draining");
  });
  const std::vector<NodeAnswer> answers = send_in_parallel(nodes.size(), [&](size_t index) {
    send_request(nodes[index].at("admin_url"));
    return json();
  });
  size_t success_count = nodes.size();
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const std::optional<Error>& error = answers[index].error) {
      print_diagnostic("eagerpipe: node {}: {}\n", nodes[index].at("name").get<std::string>(), error->what());
      --success_count;
    }
  }
  return success_count;
}

/// The controllers store the set first, and the stage's nodes then fetch it from them.
void distribute_set(const AdminClient& client, const std::string& stage_role, const std::string& digest,
                    const std::string& image) {
  const AdminClient transfer_client(client.get_config(), kTransferTimeout);
  const json summary = fetch_map_summary(client);
  const std::string path = "/indicators/" + digest;
  // A silent node costs only the short timeout.
  size_t copy_count = send_to_role(summary, kControllerRole, [&](const std::string& url) {
    client.get_json(url, "/healthz");
    transfer_client.put_bytes(url, path, image);
  });
  copy_count += send_to_role(summary, stage_role, [&](const std::string& url) {
    client.get_json(url, "/healthz");
    transfer_client.post_json(url, path);
  });
  if (copy_count < 2) {
    throw Error(ExitCode::kUnavailable, "fewer than two nodes have stored the set");
  }
}

void change_set(const AdminClient& client, const json& arguments) {
  const json answer = client.call_controller("set_indicators", arguments, kPipelineAnswerTimeout);
  print_diagnostic("pipeline version {} is current; each stream changes to it at its next checkpoint\n",
                   answer.at("pipeline_version").get<uint32_t>());
}

void load_set(const IndicatorOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  const std::shared_ptr<const IndicatorSet> set = read_input(options);
  const json listing = client.call_controller("list_indicators");
  const std::string digest = compute_sha256_hex(set->get_image());
  distribute_set(client, listing.at("role"), digest, set->get_image());
  change_set(client, {{"tenant", options.tenant.get_tenant(client.get_config())},
                      {"name", options.name},
                      {"digest", digest},
                      {"entry_count", set->get_entry_count()}});
  if (!list_tested_set_names(listing.at("settings_json").get<std::string>()).contains(options.name)) {
    print_diagnostic("no rule tests this set yet, as with dest_ip.in_set = {:?}\n", options.name);
  }
}

void delete_set(const IndicatorOptions& options) {
  const AdminClient client(load_client_config(options.cluster));
  const std::string tenant = options.tenant.get_tenant(client.get_config());
  const auto is_named_set = [&](const json& set) {
    return set.at("tenant") == tenant && set.at("name") == options.name;
  };
  if (const json listing = client.call_controller("list_indicators");
      std::ranges::none_of(listing.at("sets"), is_named_set)) {
    throw Error(ExitCode::kBadInput, fmt::format("there is no set {:?} of {}", options.name,
                                                 tenant.empty() ? "all tenants" : "tenant " + tenant));
  }
  change_set(client, {{"tenant", tenant}, {"name", options.name}, {"digest", ""}});
}

void list_sets(const IndicatorOptions& options) {
  json listing = AdminClient(load_client_config(options.cluster)).call_controller("list_indicators");
  const std::set<std::string> tested_names = list_tested_set_names(listing.at("settings_json").get<std::string>());
  std::set<std::string> missing_names = tested_names;
  std::vector<TableRow> rows{{"TENANT", "NAME", "ENTRIES", "TESTED", "DIGEST"}};
  for (json& set : listing.at("sets")) {
    const std::string tenant = set.at("tenant");
    const std::string name = set.at("name");
    set["is_tested"] = tested_names.contains(name);
    missing_names.erase(name);
    rows.push_back({tenant.empty() ? "(all)" : tenant, name, set.at("entry_count").dump(),
                    tested_names.contains(name) ? "yes" : "no", set.at("digest")});
  }
  fmt::print("{}", options.format == "json" ? listing.at("sets").dump(2) + "\n" : format_table(std::move(rows)));
  if (!missing_names.empty()) {
    print_diagnostic("rules test sets that no tenant has: {}\n", fmt::join(missing_names, ", "));
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<IndicatorOptions>();
  CLI::App* const indicator =
      app.add_subcommand("indicator", "Manage the sets of addresses, names and hashes that rules test");
  indicator->require_subcommand(1)->footer("Example: eagerpipe indicator load --cluster DIR --tenant acme c2 feed.csv");
  const auto add_set_options = [&](CLI::App* command) {
    add_cluster_option(*command, options->cluster);
    options->tenant.add_to(*command);
    command->add_option("NAME", options->name, "The name by which rules test the set")->required();
  };
  const auto add_input_options = [&](CLI::App* command) {
    command->add_option("FILE", options->input, "An indicator per line, or a compiled set; - is stdin")->required();
    command->add_flag("--skip-invalid", options->skips_invalid_lines, "Ignore the lines that are no indicators");
  };

  CLI::App* const load = indicator->add_subcommand("load", "Create or replace a set, under load");
  add_set_options(load);
  add_input_options(load);
  load->callback([options] { load_set(*options); });

  CLI::App* const remove = indicator->add_subcommand("delete", "Delete a set");
  add_set_options(remove);
  remove->callback([options] { delete_set(*options); });

  CLI::App* const list = indicator->add_subcommand("list", "Print the sets");
  add_cluster_option(*list, options->cluster);
  add_format_option(*list, options->format);
  list->callback([options] { list_sets(*options); });

  CLI::App* const compile = indicator->add_subcommand("compile", "Write a set in the form that loads without parsing");
  add_input_options(compile);
  compile->add_option("OUTPUT", options->output, "The file to write")->required();
  compile->callback([options] { write_private_file(options->output, read_input(*options)->get_image()); });
});

}  // namespace
}  // namespace eagerpipe
