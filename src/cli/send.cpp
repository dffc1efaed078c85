#include <atomic>
#include <filesystem>
#include <set>

#include <fmt/core.h>
#include <malloc.h>

#include "capture/input_reader.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/lane_option.h"
#include "cli/stop_flag.h"
#include "config/config_reader.h"
#include "tap/send_job.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

struct SendOptions {
  std::filesystem::path cluster;
  std::string stream_name;
  std::vector<std::string> paths;
  std::vector<std::string> interfaces;
  std::vector<std::string> connect_addresses;
  std::vector<std::string> listen_addresses;
  std::string filter;
  bool is_followed = false;
  bool is_plaintext_allowed = false;
  uint32_t flush_interval_ms = 1000;
  double rate_mbit_s = 0;
  double timeout_s = 60;
  SendSettings settings;
};

Address require_address(const std::string& text) {
  const std::optional<Address> address = parse_host_and_port(text);
  if (!address) {
    throw Error(ExitCode::kUsage, fmt::format("{:?} is not HOST:PORT, with a port from 1 to 65535", text));
  }
  return *address;
}

std::string get_stream_name(const std::string& path) {
  const fs::path normal = fs::absolute(path).lexically_normal();
  return path == "-" ? "stdin" : (normal.has_filename() ? normal : normal.parent_path()).filename().string();
}

SendInput open_path(const std::string& path, bool is_followed) {
  SendInput input{.stream_name = get_stream_name(path), .path = path};
  std::error_code ignored;
  const fs::file_status status = fs::status(path == "-" ? "/dev/stdin" : path, ignored);
  if (fs::is_directory(status)) {
    input.live_input = open_directory_input(path, is_followed);
  } else if (fs::is_other(status) || (path == "-" && !fs::is_regular_file(status))) {
    input.live_input = open_pipe_input(path);
  } else {
    // Unlike descriptor 0, this can be opened again at its start.
    input.path = path == "-" ? "/dev/stdin" : path;
    const InputReader probe(input.path);
  }
  return input;
}

/// Opens every input before anything is sent, so that a typing error costs nothing.
std::vector<SendInput> open_inputs(const SendOptions& options) {
  // A further source gets its confirmation once it is spooled, so its stream's name must not be refused later.
  if (options.is_followed && !options.listen_addresses.empty() && options.stream_name.size() > kMaxFirstNameBytes) {
    throw Error(ExitCode::kUsage,
                fmt::format("--stream has {} bytes; the limit with --listen --follow is {}, because further sources "
                            "append #2, #3 and so on",
                            options.stream_name.size(), kMaxFirstNameBytes));
  }
  std::vector<SendInput> inputs;
  inputs.reserve(options.paths.size());
  for (const std::string& path : options.paths) {
    inputs.push_back(open_path(path, options.is_followed));
  }
  if (!options.interfaces.empty() && !options.stream_name.empty()) {
    inputs.push_back(
        {.live_input = open_interface_input(options.interfaces, options.filter, options.settings.lane_count)});
  } else {
    for (const std::string& name : options.interfaces) {
      inputs.push_back({.stream_name = name,
                        .live_input = open_interface_input({name}, options.filter, options.settings.lane_count)});
    }
  }
  for (const std::string& text : options.connect_addresses) {
    inputs.push_back(
        {.stream_name = text, .live_input = open_connecting_input(require_address(text), options.is_followed)});
  }
  for (const std::string& text : options.listen_addresses) {
    inputs.push_back(
        {.stream_name = text,
         .live_input = open_listening_input(require_address(text), options.is_followed, options.is_plaintext_allowed)});
  }
  return inputs;
}

void assign_stream_names(std::vector<SendInput>& inputs, const std::string& stream_name) {
  if (inputs.empty()) {
    throw Error(ExitCode::kUsage, "send needs an INPUT, --interface, --connect or --listen");
  }
  if (!stream_name.empty()) {
    if (inputs.size() > 1) {
      throw Error(ExitCode::kUsage, fmt::format("--stream names one input, but there are {}", inputs.size()));
    }
    inputs[0].stream_name = stream_name;
    inputs[0].has_default_name = false;
  }
  std::set<std::string_view> names;
  for (const SendInput& input : inputs) {
    if (!names.insert(input.stream_name).second) {
      throw Error(
          ExitCode::kUsage,
          fmt::format("two inputs have the stream name {:?}; send them separately, with --stream", input.stream_name));
    }
  }
}

/// By default, malloc returns each accepted chunk's memory to the kernel, and the next chunk faults it in again.
void reuse_chunk_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

void run_send(const SendOptions& options) {
  check_round_bytes(options.settings.lane_count, options.settings.chunk_bytes);
  reuse_chunk_memory();
  const ClientConfig config = load_client_config(options.cluster);
  std::vector<SendInput> inputs = open_inputs(options);
  assign_stream_names(inputs, options.stream_name);
  SendSettings settings = options.settings;
  settings.flush_interval = std::chrono::milliseconds(options.flush_interval_ms);
  settings.max_bytes_per_s = options.rate_mbit_s * 1e6 / 8;
  settings.timeout = from_seconds(options.timeout_s);
  // A tap of files only can simply be killed, because a rerun resumes.
  if (std::ranges::any_of(inputs, [](const SendInput& input) { return input.live_input.has_value(); })) {
    catch_stop_signals();
  }
  if (const auto failure = SendJob(options.cluster, config, settings, std::move(inputs), get_stop_flag()).run()) {
    throw Error(failure->get_exit_code(), "not every input was sent intact");
  }
}

void add_live_options(CLI::App& command, SendOptions& options) {
  const auto add_inputs = [&](const char* name, std::vector<std::string>& values, const char* description) {
    return command.add_option(name, values, description)->allow_extra_args(false);
  };
  command.option_defaults()->group("Live input");
  CLI::Option* const interface = add_inputs("--interface", options.interfaces, "Capture from this network interface");
  command.add_option("--filter", options.filter, "A pcap-filter expression for --interface")->needs(interface);
  add_inputs("--connect", options.connect_addresses, "Read PCAP-over-IP from HOST:PORT");
  add_inputs("--listen", options.listen_addresses, "Accept PCAP-over-IP on HOST:PORT");
  command.add_flag("--allow-plaintext", options.is_plaintext_allowed, "Let --listen bind beyond loopback");
  command.add_flag("--follow", options.is_followed, "Wait for further files of a directory, and further connections");
  command.add_option("--flush-interval-ms", options.flush_interval_ms, "Cut a chunk at least this often")
      ->check(CLI::Range(1, 3'600'000))
      ->capture_default_str();
  command.add_option("--spool-directory", options.settings.spool_directory,
                     "Holds input until it is accepted; default: under ~/.local/state/eagerpipe");
  command.add_option("--spool-bytes", options.settings.spool_bytes, "The spool's size limit per stream")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(uint64_t{1} << 16, uint64_t{1} << 50))
      ->capture_default_str();
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const auto options = std::make_shared<SendOptions>();
  CLI::App* const command = app.add_subcommand("send", "Send captures to a cluster, each as a stream");
  command->footer(
      "Examples:\n"
      "  eagerpipe send --cluster DIR monday.pcap tuesday.pcapng.gz\n"
      "  tcpdump -U -w - | eagerpipe send --cluster DIR --stream office -\n"
      "  eagerpipe send --cluster DIR --follow /var/captures");
  add_cluster_option(*command, options->cluster);
  command->add_option("INPUT", options->paths, "pcap or pcapng files (plain, gzip, zstd) or directories; - is stdin");
  command->add_option("--stream", options->stream_name,
                      "The name of the only input, or of all interfaces, which it merges; default: the base name");
  command->add_option("--chunk-bytes", options->settings.chunk_bytes, "Maximum chunk size")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(1U, kMaxChunkBytes))
      ->capture_default_str();
  add_lane_option(*command, options->settings.lane_count);
  command->add_option("--rate-mbit-s", options->rate_mbit_s, "Maximum rate of each stream; 0 is unlimited")
      ->check(CLI::Range(0.0, 1e6));
  command->add_option("--timeout-s", options->timeout_s, "Give up after this long without progress; 0 never does")
      ->check(CLI::Range(0.0, 1e9))
      ->capture_default_str();
  add_live_options(*command, *options);
  command->callback([options] { run_send(*options); });
});

}  // namespace
}  // namespace eagerpipe
