#include <cstdlib>

#include <fmt/core.h>

#include "base/diagnostics.h"
#include "base/files.h"
#include "cli/address_option.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "client/result_reader.h"
#include "cluster/proxy_config.h"

namespace eagerpipe {
namespace {

constexpr Duration kMapTimeout = 10s;
/// Nodes that join within this time cause one reload. It is also the delay before a failed reload is repeated.
constexpr Duration kReloadInterval = 500ms;

struct ProxyOptions {
  std::filesystem::path cluster;
  std::vector<Address> bind_addresses;
  /// That of the user nobody.
  uint32_t user_id = 65534;
  std::filesystem::path output;
  std::string reload_command;
};

/// Keeps the output file and the proxy current, until the credential is refused.
void follow_map(ClusterConnection& connection, const ProxyOptions& options) {
  std::string loaded_text;
  uint64_t loaded_version = 0;
  Timer timer(connection.get_loop(), [&] {
    const ClusterMap& map = connection.get_map().get();
    if (map.version == loaded_version) {
      return;
    }
    if (std::string text = format_haproxy_config(map, options.bind_addresses, options.user_id); text != loaded_text) {
      write_private_file(options.output, text);
      if (std::system(options.reload_command.c_str()) != 0) {
        print_diagnostic("eagerpipe: the command {:?} of --follow has failed\n", options.reload_command);
        return;
      }
      print_diagnostic("the proxy has the nodes of map version {}\n", map.version);
      loaded_text = std::move(text);
    }
    loaded_version = map.version;
  });
  timer.start_periodic(kReloadInterval);
  connection.run();
}

void write_proxy_config(const ProxyOptions& options) {
  const ClientConfig config = load_client_config(options.cluster);
  if (config.ca_file.empty()) {
    throw Error(ExitCode::kBadConfiguration,
                "a proxy routes by the TLS server name, but the client configuration has no ca_file; create the "
                "cluster with cluster.tls = true");
  }
  // Every kind of credential may read the map.
  const CredentialKind kind = config.credentials.empty() ? CredentialKind::kTap : config.credentials.begin()->first;
  ClusterConnection connection(config, kind, options.reload_command.empty() ? kMapTimeout : 0s);
  if (!options.reload_command.empty()) {
    return follow_map(connection, options);
  }
  const std::string text =
      format_haproxy_config(wait_for_current_map(connection), options.bind_addresses, options.user_id);
  if (options.output.empty()) {
    fmt::print("{}", text);
  } else {
    write_private_file(options.output, text);
  }
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<ProxyOptions>();
  CLI::App* const proxy = app.add_subcommand("proxy", "Serve customers through one port")->require_subcommand(1);
  CLI::App* const config = proxy->add_subcommand("config", "Write a configuration for HAProxy");
  add_cluster_option(*config, options->cluster);
  add_address_option(*config, "--bind", options->bind_addresses, "Where the proxy listens")->required();
  config
      ->add_option("--uid", options->user_id, "The user and group of the workers; 0 if HAProxy is not started as root")
      ->capture_default_str();
  CLI::Option* const output = config->add_option("--output", options->output, "Default: stdout");
  config
      ->add_option("--follow", options->reload_command,
                   "Keep running: rewrite --output when nodes are added or removed, and then run this shell command")
      ->type_name("COMMAND")
      ->needs(output);
  config->footer(
      "Example: eagerpipe proxy config --cluster proxy.toml --bind 0.0.0.0:443 --output /etc/haproxy/haproxy.cfg \\\n"
      "           --follow 'systemctl reload-or-restart haproxy'");
  config->callback([options] { write_proxy_config(*options); });
});

}  // namespace
}  // namespace eagerpipe
