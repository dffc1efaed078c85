#include <exception>

#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include "base/diagnostics.h"
#include "base/error.h"
#include "base/files.h"
#include "cli/commands.h"
#include "cli/standard_output.h"

namespace {

/// For a missing or misspelled command, CLI11 says only that one is required.
std::string describe_usage_error(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* command = app;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  if (command->get_require_subcommand_min() == 0) {
    return CLI::FailureMessage::simple(app, error);
  }
  const std::vector<std::string> arguments = command->remaining();
  return (arguments.empty() ? "" : fmt::format("{:?} is not a command\n", arguments.front())) + command->help();
}

}  // namespace

int main(int argc, char** argv) {
  using eagerpipe::ExitCode;
  spdlog::set_default_logger(spdlog::stderr_color_mt("eagerpipe"));
  spdlog::cfg::load_env_levels();
  // Nodes and clients have a connection per thread, shard and port, which can exceed the usual soft limit of 1,024.
  eagerpipe::raise_descriptor_limit();

  CLI::App app{"A distributed pipeline for packet-capture streams.", "eagerpipe"};
  app.set_version_flag("--version", "eagerpipe " EAGERPIPE_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_usage_error);
  for (const auto add_command : eagerpipe::CommandRegistration::get_all()) {
    add_command(app);
  }

  ExitCode exit_code = ExitCode::kSuccess;
  try {
    app.parse(argc, argv);
    eagerpipe::flush_stdout();
  } catch (const CLI::ParseError& error) {
    exit_code = app.exit(error) == 0 ? ExitCode::kSuccess : ExitCode::kUsage;
  } catch (const eagerpipe::Error& error) {
    eagerpipe::print_diagnostic("eagerpipe: {}\n", error.what());
    exit_code = error.get_exit_code();
  } catch (const std::exception& error) {
    eagerpipe::print_diagnostic("eagerpipe: {}\n", error.what());
    exit_code = ExitCode::kFailure;
  }
  return static_cast<int>(exit_code);
}
