// Simulates one hop of the skew scenario in virtual time: every sender has a link to every receiver, every node has
// four ports of 250 Mb/s, and 30% of the bytes are in elephant streams. Prints latencies and the balance of the ports.
#include <list>
#include <numeric>
#include <random>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "bench/transport/chunk_streams.h"
#include "sim/runtime/simulation.h"

namespace eagerpipe {
namespace {

constexpr size_t kPortCount = 4;
constexpr double kPortMbitS = 250;
constexpr uint16_t kTcpPort = 1;
constexpr double kElephantMbitS = 45;
constexpr size_t kElephantChunkBytes = 400'000;
constexpr double kMeanSmallChunkBytes = 35'000;
constexpr size_t kSmallStreamsPerLink = 200;

struct Options {
  size_t node_count = 12;
  double load = 0.5;
  uint64_t seed = 1;
  size_t pool_bytes = 256U << 20;
  TransportSettings settings;
};

class Node final : private LinkHandler {
 public:
  Node(Simulation& simulation, const std::string& name, const Options& options, Totals& totals)
      : process(simulation.add_process(name, kPortCount, {.rate_mbit_s = kPortMbitS})),
        pool(options.pool_bytes, false),
        transport(process, process, pool, options.settings, ""),
        totals_(totals),
        random_(simulation.generate_random()) {
    transport.listen(process.get_endpoint(kTcpPort), [](Service, const std::string&) { return PeerIdentity{}; });
    transport.register_service(Service::kRoute, [this](std::unique_ptr<Link> link) {
      link->set_handler(*this);
      links_.push_back(std::move(link));
    });
  }

  /// Elephant i goes to receiver `index` + i, so the receivers have equal loads.
  void start_sending(const std::list<Node>& receivers, size_t index, double mbit_s) {
    for (const Node& receiver : receivers) {
      links_.push_back(transport.connect(receiver.process.get_endpoint(kTcpPort), Service::kRoute, *this));
      for (size_t i = 0; i < kSmallStreamsPerLink; ++i) {
        small_streams_.emplace_back(process, pool, *links_.back(), random_());
      }
    }
    const size_t elephant_count = std::lround(mbit_s * 0.3 / kElephantMbitS);
    const Duration period = from_seconds(kElephantChunkBytes * 8e-6 / kElephantMbitS);
    for (size_t i = 0; i < elephant_count; ++i) {
      SourceStream& stream = elephants_.emplace_back(process, pool, *links_[(index + i) % links_.size()], random_());
      timers_.emplace_back(process, [this, &stream, i, period] {
        stream.add_chunk(process.get_time(), kElephantChunkBytes);
        timers_[i].start_after(period);
      });
      timers_.back().start_after(Duration(random_() % period.count()));
    }
    const double small_mbit_s = mbit_s - static_cast<double>(elephant_count) * kElephantMbitS;
    timers_.emplace_back(process, [this, small_mbit_s] { add_small_chunk(small_mbit_s); });
    timers_.back().start_after({});
  }

  SimulatedProcess& process;
  BufferPool pool;
  Transport transport;

 private:
  /// Poisson arrivals of log-normal sizes.
  void add_small_chunk(double mbit_s) {
    const double size = std::lognormal_distribution(std::log(kMeanSmallChunkBytes) - 0.5, 1.0)(random_);
    small_streams_[random_() % small_streams_.size()].add_chunk(
        process.get_time(), std::clamp<size_t>(static_cast<size_t>(size), 1, kElephantChunkBytes - 1));
    timers_.back().start_after(
        from_seconds(std::exponential_distribution(mbit_s * 125e3 / kMeanSmallChunkBytes)(random_)));
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    sinks_.emplace_back(std::move(channel), process, totals_);
  }

  void on_link_closed(const LinkError& error) override { throw Error(ExitCode::kFailure, error.message); }

  Totals& totals_;
  std::mt19937_64 random_;
  std::vector<std::unique_ptr<Link>> links_;
  std::deque<SourceStream> small_streams_;
  std::deque<SourceStream> elephants_;
  std::deque<SinkStream> sinks_;
  std::deque<Timer> timers_;
};

std::vector<uint64_t> collect_port_bytes(const std::list<Node>& nodes, uint64_t PortStatus::*bytes) {
  std::vector<uint64_t> counts;
  for (const Node& node : nodes) {
    for (const PortStatus& port : node.transport.get_port_statuses()) {
      counts.push_back(port.*bytes);
    }
  }
  return counts;
}

void run_simulation(const Options& options) {
  Simulation simulation(options.seed, {.short_transfer_percent = 0});
  Totals totals{.start_time = simulation.get_time() + 2s, .end_time = simulation.get_time() + 7s};
  std::list<Node> senders;
  std::list<Node> receivers;
  for (size_t i = 0; i < options.node_count; ++i) {
    receivers.emplace_back(simulation, fmt::format("receiver{}", i), options, totals);
  }
  for (size_t i = 0; i < options.node_count; ++i) {
    senders.emplace_back(simulation, fmt::format("sender{}", i), options, totals)
        .start_sending(receivers, i, options.load * kPortMbitS * kPortCount);
  }
  simulation.run_for(totals.start_time - simulation.get_time());
  const std::vector<uint64_t> start_bytes = collect_port_bytes(receivers, &PortStatus::received_bytes);
  simulation.run_for(totals.end_time - totals.start_time);
  std::vector<uint64_t> port_bytes = collect_port_bytes(receivers, &PortStatus::received_bytes);
  std::ranges::transform(port_bytes, start_bytes, port_bytes.begin(), std::minus());
  const double mean_bytes = std::reduce(port_bytes.begin(), port_bytes.end(), 0.0) / port_bytes.size();
  const size_t connection_count = senders.front().transport.get_status().connection_count;
  fmt::print(
      "small p50 {:.1f} p99 {:.1f} ms; elephant p50 {:.1f} p99 {:.1f} ms; busiest port {:.2f} of the mean; {} "
      "connections\n",
      totals.get_latency_ms(50, 0, kElephantChunkBytes - 1), totals.get_latency_ms(99, 0, kElephantChunkBytes - 1),
      totals.get_latency_ms(50, kElephantChunkBytes), totals.get_latency_ms(99, kElephantChunkBytes),
      std::ranges::max(port_bytes) / mean_bytes, connection_count);
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  using namespace eagerpipe;
  Options options;
  std::vector<std::string> assignments;
  CLI::App app("Simulates skewed traffic between two groups of nodes");
  app.add_option("--nodes", options.node_count, "In each group")->check(CLI::Range(1, 200));
  app.add_option("--load", options.load, "The mean utilization of the ports")->check(CLI::Range(0.1, 2.0));
  app.add_option("--seed", options.seed);
  app.add_option("--pool-bytes", options.pool_bytes)->check(CLI::Range(BufferPool::kMinLimitBytes, size_t{1} << 40));
  app.add_option("--set", assignments, "transport.KEY=VALUE");
  CLI11_PARSE(app, argc, argv);
  try {
    options.settings = parse_transport_settings(assignments);
    run_simulation(options);
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return static_cast<int>(error.get_exit_code());
  }
}
