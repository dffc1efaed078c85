#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <string>

#include <fmt/core.h>

#include "base/diagnostics.h"
#include "base/error.h"
#include "cli/commands.h"
#include "traffic/traffic_generator.h"

namespace eagerpipe {
namespace {

struct GenerateOptions {
  std::string output_path = "-";
  uint64_t byte_count = 100'000'000;
  uint64_t seed = 1;
  double rate_mbit_s = 100;
  TrafficShape shape = TrafficShape::kMixed;
};

void print_mix(const TrafficCounters& counters) {
  const auto get_percent = [](uint64_t part, uint64_t total) { return 100.0 * part / std::max<uint64_t>(total, 1); };
  const auto get_flow_percent = [&](uint64_t flow_count) { return get_percent(flow_count, counters.flow_count); };
  print_diagnostic(
      "{} bytes, {} packets, {} flows: {:.1f}% DNS, {:.1f}% TLS, {:.1f}% HTTP, {:.1f}% QUIC; {:.1f}% IPv6; "
      "{:.2f}% of TCP segments reordered or retransmitted\n",
      counters.byte_count, counters.packet_count, counters.flow_count, get_flow_percent(counters.dns_flow_count),
      get_flow_percent(counters.tls_flow_count), get_flow_percent(counters.http_flow_count),
      get_flow_percent(counters.quic_flow_count), get_flow_percent(counters.ipv6_flow_count),
      get_percent(counters.disordered_segment_count, counters.tcp_segment_count));
}

void run_generate(const GenerateOptions& options) {
  constexpr uint64_t kBlockBytes = 256U << 10;
  const auto require = [&](bool is_successful) {
    if (!is_successful) {
      throw Error(ExitCode::kFailure, fmt::format("cannot write {}: {}", options.output_path, std::strerror(errno)));
    }
  };
  require(options.output_path == "-" || std::freopen(options.output_path.c_str(), "wb", stdout) != nullptr);
  TrafficGenerator generator(options.seed, options.rate_mbit_s * 1e6, options.shape);
  Bytes block;
  for (uint64_t remaining_bytes = options.byte_count; remaining_bytes > 0; remaining_bytes -= block.size()) {
    block.resize(remaining_bytes < 2 * kBlockBytes ? remaining_bytes : kBlockBytes);
    generator.start_chunk(block.size());
    generator.generate(block);
    require(std::fwrite(block.data(), 1, block.size(), stdout) == block.size());
  }
  require(std::fflush(stdout) == 0);
  print_mix(generator.get_counters());
}

const CommandRegistration kRegistration([](CLI::App& app) {
  const std::map<std::string, TrafficShape> shapes{{"mixed", TrafficShape::kMixed},
                                                   {"minimum-packets", TrafficShape::kMinimumPackets},
                                                   {"one-packet-flows", TrafficShape::kOnePacketFlows}};
  auto options = std::make_shared<GenerateOptions>();
  CLI::App* command = app.add_subcommand("generate", "Write a pcap file of seeded synthetic traffic.");
  command->footer("Example:\n  eagerpipe generate --bytes 1GB --rate-mbit-s 450 traffic.pcap");
  command->add_option("output", options->output_path, "The file to write; - is stdout")->capture_default_str();
  command->add_option("--bytes", options->byte_count, "The exact file size")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(uint64_t{TrafficGenerator::kMinChunkBytes}, uint64_t{1} << 50))
      ->capture_default_str();
  command->add_option("--seed", options->seed, "Equal options give equal files")->capture_default_str();
  command->add_option("--rate-mbit-s", options->rate_mbit_s, "The rate according to the packets' timestamps")
      ->check(CLI::Range(0.001, 1e6))
      ->capture_default_str();
  command
      ->add_option_function<std::string>(
          "--shape", [options, shapes](const std::string& name) { options->shape = shapes.at(name); },
          "The kind of traffic (default: mixed)")
      ->check(CLI::IsMember(shapes));
  command->callback([options] { run_generate(*options); });
});

}  // namespace
}  // namespace eagerpipe
