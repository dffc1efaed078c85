#include <csignal>

#include <CLI/CLI.hpp>
#include <absl/strings/ascii.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/heap.h"
#include "bench/check/plots.h"
#include "bench/hosts/host_service.h"
#include "bench/hosts/interruption.h"
#include "bench/run/run_command.h"
#include "config/config_reader.h"
#include "node/node_config.h"
#include "runtime/socket_address.h"

namespace eagerpipe::bench {
namespace {

constexpr int kInvalidStatus = 2;
constexpr size_t kMinSecretBytes = 32;

struct Arguments {
  std::filesystem::path input_path;
  std::filesystem::path topology_path;
  std::filesystem::path plot_directory;
  std::filesystem::path secret_path;
  std::vector<std::string> node_hosts;
  std::vector<std::string> tap_hosts;
  std::vector<std::string> consumer_hosts;
  std::string listen_address;
  std::optional<double> duration_s;
  std::optional<std::string> storage;
  RunOptions run;
  OutputPaths outputs;
  bool finds_capacity = false;
  int exit_status = 0;
};

Address resolve_host(const std::string& text) {
  const std::optional<Address> address = parse_host_and_port(text);
  const SocketAddress resolved = address ? resolve_address(*address) : SocketAddress{.error = "expected HOST:PORT"};
  if (resolved.error != nullptr) {
    throw Error(ExitCode::kUsage, fmt::format("host {}: {}", text, resolved.error));
  }
  return resolved.to_address();
}

/// A node host needs an IP address of its own, and a host serves one connection at a time.
std::vector<Address> resolve_hosts(const std::vector<std::string>& texts, bool needs_distinct_hosts,
                                   std::set<Address>& used_addresses) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const Address address = resolve_host(text);
    if (!used_addresses.insert(address).second ||
        (needs_distinct_hosts && std::ranges::count(addresses, address.host, &Address::host) > 0)) {
      throw Error(ExitCode::kUsage, fmt::format("host {} is named twice", text));
    }
    addresses.push_back(address);
  }
  return addresses;
}

void read_host_files(Arguments& arguments) {
  HostOptions& host = arguments.run.host;
  auto document = nlohmann::json::parse(read_scenario_text(arguments.input_path, arguments.topology_path));
  if (arguments.duration_s) {
    document["duration_s"] = *arguments.duration_s;
  }
  if (arguments.storage) {
    document["storage"] = *arguments.storage;
  }
  host.scenario_text = document.dump();
  host.is_tracing |=
      std::ranges::count(parse_scenario(host.scenario_text).criteria, "no_compute_fraction", &Criterion::metric) > 0;
  if (!arguments.secret_path.empty()) {
    host.secret = std::string(absl::StripAsciiWhitespace(read_file(arguments.secret_path)));
    if (host.secret.size() < kMinSecretBytes || !std::ranges::all_of(host.secret, absl::ascii_isxdigit)) {
      throw Error(ExitCode::kUsage, fmt::format("{} must hold at least {} hexadecimal digits",
                                                arguments.secret_path.string(), kMinSecretBytes));
    }
  }
}

void add_scenario_options(CLI::App& command, Arguments& arguments) {
  HostOptions& host = arguments.run.host;
  command.add_option("SCENARIO", arguments.input_path, "A scenario file; see docs/benchmarks.md")->required();
  command.add_option("--set", host.settings, "Override a setting of every node")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--topology", arguments.topology_path, "Replace node and shard counts, and share hosts")
      ->type_name("FILE");
  command.add_option("--duration", arguments.duration_s, "Replace the scenario's duration_s")->type_name("SECONDS");
  command.add_option("--storage", arguments.storage, "Replace the scenario's storage")
      ->check(CLI::IsMember({"tmpfs", "disk"}));
  command.add_option("--logs", host.log_directory, "Keep the nodes' logs here")->type_name("DIR");
  command.add_option("--tmpfs", host.tmpfs_directory, "Where a scenario on tmpfs keeps its logs")
      ->type_name("DIR")
      ->capture_default_str();
  command.add_flag("--trace", host.is_tracing, "Record when stages compute on each chunk");
  command.add_option("--secret-file", arguments.secret_path, "The secret of the runner and its hosts")
      ->type_name("FILE");
}

void add_output_options(CLI::App& command, OutputPaths& outputs) {
  command.add_option("--report", outputs.report, "Write the JSON report")->type_name("FILE");
  command.add_option("--waits", outputs.waits, "Write where each traced chunk waited, as JSON Lines")
      ->type_name("FILE");
}

void add_run_command(CLI::App& app, Arguments& arguments) {
  CLI::App& command = *app.add_subcommand("run", "Run a scenario: exits 0 if it passes, 1 if not, 2 if invalid");
  add_scenario_options(command, arguments);
  add_output_options(command, arguments.outputs);
  command.add_option("--results", arguments.run.host.results_path, "Write the consumer's JSON Lines")
      ->type_name("FILE");
  command.add_option("--history", arguments.outputs.history, "Write the history, for `check`")->type_name("FILE");
  CLI::Option* scale = command.add_option("--load-scale", arguments.run.load_scale, "Multiply every class's rate");
  scale->check(CLI::Range(1e-3, 1024.0));
  command.add_flag("--find-capacity", arguments.finds_capacity, "Search for the highest load that passes")
      ->excludes(scale);
  command.add_flag("--tls", arguments.run.is_tls_enabled, "Use TLS on every link");
  for (const auto& [name, hosts] :
       {std::pair("--node-host", &arguments.node_hosts), std::pair("--tap-host", &arguments.tap_hosts),
        std::pair("--consumer-host", &arguments.consumer_hosts)}) {
    command.add_option(name, *hosts, "Use the `host` commands at these addresses")
        ->type_name("HOST:PORT,...")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->needs("--secret-file");
  }
  command.get_option("--results")->excludes("--consumer-host");
  command.callback([&] {
    read_host_files(arguments);
    std::set<Address> used_addresses;
    arguments.run.node_hosts = resolve_hosts(arguments.node_hosts, true, used_addresses);
    arguments.run.tap_hosts = resolve_hosts(arguments.tap_hosts, false, used_addresses);
    arguments.run.consumer_hosts = resolve_hosts(arguments.consumer_hosts, false, used_addresses);
    install_interruption_handlers();
    arguments.exit_status = arguments.finds_capacity ? find_capacity(arguments.run, arguments.outputs)
                                                     : run_once(arguments.run, arguments.outputs);
  });
}

void add_host_command(CLI::App& app, Arguments& arguments) {
  CLI::App& command = *app.add_subcommand("host", "Run a share of one scenario's nodes or taps for a remote runner");
  add_scenario_options(command, arguments);
  command.get_option("--secret-file")->required();
  command.add_option("--listen", arguments.listen_address, "Where the runner connects")
      ->type_name("HOST:PORT")
      ->required();
  command.add_flag("--allow-plaintext", arguments.run.host.is_plaintext_allowed,
                   "Listen beyond loopback, on a private network");
  command.callback([&] {
    read_host_files(arguments);
    const Address address = resolve_host(arguments.listen_address);
    if (!is_loopback_host(address.host) && !arguments.run.host.is_plaintext_allowed) {
      throw Error(ExitCode::kUsage,
                  "the runner's requests are not encrypted, so --listen beyond loopback needs --allow-plaintext");
    }
    install_interruption_handlers();
    serve_runners(address, arguments.run.host);
  });
}

void add_check_command(CLI::App& app, Arguments& arguments) {
  CLI::App& command = *app.add_subcommand("check", "Evaluate a recorded history again; exits like `run`");
  command.add_option("HISTORY", arguments.input_path, "A file from `run --history`")->required();
  add_output_options(command, arguments.outputs);
  command.callback(
      [&] { arguments.exit_status = check_history(read_history(arguments.input_path), arguments.outputs); });
}

void add_plot_command(CLI::App& app, Arguments& arguments) {
  CLI::App& command = *app.add_subcommand("plot", "Render a report as SVG files");
  command.add_option("REPORT", arguments.input_path, "A file from `run --report`")->required();
  command.add_option("DIR", arguments.plot_directory, "The output directory")->required();
  command.callback([&] { write_plots(Report::parse(read_file(arguments.input_path)), arguments.plot_directory); });
}

int run_program(int argument_count, char** argument_values) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("eagerpipe-bench"));
  spdlog::set_pattern(isatty(STDERR_FILENO) != 0 ? "\x1b[K%^%v%$" : "%v");
  spdlog::cfg::load_env_levels();
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  retain_freed_heap_pages();

  Arguments arguments;
  CLI::App app{"Runs load and fault scenarios against an eagerpipe cluster, and checks every result.",
               "eagerpipe-bench"};
  app.set_version_flag("--version", "eagerpipe-bench " EAGERPIPE_VERSION);
  app.require_subcommand(1);
  add_run_command(app, arguments);
  add_host_command(app, arguments);
  add_check_command(app, arguments);
  add_plot_command(app, arguments);
  try {
    app.parse(argument_count, argument_values);
    return arguments.exit_status;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kInvalidStatus;
  } catch (const Interruption& interruption) {
    spdlog::error("eagerpipe-bench: interrupted");
    return 128 + interruption.signal_number;
  } catch (const std::exception& error) {
    spdlog::error("eagerpipe-bench: {}", error.what());
    return kInvalidStatus;
  }
}

}  // namespace
}  // namespace eagerpipe::bench

int main(int argc, char** argv) {
  return eagerpipe::bench::run_program(argc, argv);
}
