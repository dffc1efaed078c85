#include <fmt/core.h>

#include "access/admin_client.h"
#include "base/table.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/tenant_options.h"
#include "routing/consumer_access.h"

namespace eagerpipe {
namespace {

struct ConsumerCommandOptions {
  std::filesystem::path cluster;
  std::string name;
  std::string owner;
  TenantOptions tenant;
};

void list_consumers(const ConsumerCommandOptions& options) {
  const std::vector<ConsumerInfo> consumers = AdminClient(load_client_config(options.cluster)).list_consumers();
  std::vector<TableRow> rows{{"NAME", "TENANT", "OWNER"}};
  for (const ConsumerInfo& consumer : consumers) {
    rows.push_back(
        {consumer.name, consumer.tenant.empty() ? "(all)" : consumer.tenant, std::string(get_owner_name(consumer))});
  }
  fmt::print("{}", format_table(std::move(rows)));
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<ConsumerCommandOptions>();
  CLI::App* const command = app.add_subcommand("consumer", "Manage the consumers, for which the sink keeps results");
  command->require_subcommand(1);
  command->footer("Example:\n  eagerpipe consumer create --cluster DIR archive");
  const auto add_verb = [&](const char* verb, const char* description) {
    CLI::App* const subcommand = command->add_subcommand(verb, description);
    add_cluster_option(*subcommand, options->cluster);
    return subcommand;
  };

  CLI::App* const create =
      add_verb("create", "Keep results, from the oldest retained one on, until NAME has read them");
  create->add_option("NAME", options->name, "Letters, digits, _ and -")->required();
  options->tenant.add_to(*create);
  create->callback([options] {
    const ClientConfig config = load_client_config(options->cluster);
    AdminClient(config).create_consumer(options->name, options->tenant.get_tenant(config));
  });

  add_verb("list", "Print the consumers")->callback([options] { list_consumers(*options); });

  CLI::App* const set_owner = add_verb("set-owner", "Let the tenant's credentials use and delete NAME, or end that");
  set_owner->add_option("NAME", options->name, "The consumer")->required();
  set_owner->add_option("OWNER", options->owner, "Who may use it besides administrators")
      ->required()
      ->check(CLI::IsMember({std::string(kTenantOwner), std::string(kAdministratorOwner)}));
  set_owner->callback([options] {
    AdminClient(load_client_config(options->cluster))
        .call_controller("set_consumer_owner", {{"name", options->name}, {"owner", options->owner}});
  });

  CLI::App* const remove = add_verb("delete", "Stop keeping results for NAME");
  remove->add_option("NAME", options->name, "The consumer")->required();
  remove->callback([options] { AdminClient(load_client_config(options->cluster)).delete_consumer(options->name); });
});

}  // namespace
}  // namespace eagerpipe
