// Sends chunks through a chain of nodes over loopback TCP, and prints the rate, the CPU cost and the latency. Each
// shard is a thread, linked to the same shard of the next node. The nodes between the source and the sink forward what
// they get.
#include <algorithm>
#include <ctime>
#include <deque>
#include <list>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "bench/transport/chunk_streams.h"
#include "runtime/emulated_network.h"
#include "runtime/tcp_network.h"
#include "transport/transport.h"

namespace eagerpipe {
namespace {

constexpr size_t kPortCount = 4;

struct Options {
  size_t hop_count = 1;
  size_t shard_count = 1;
  size_t stream_count = 1;
  size_t chunk_bytes = 4'000'000;
  double offered_mbit_s = 0;
  std::vector<double> port_rates_mbit_s;
  double port_delay_ms = 0;
  double warmup_s = 1;
  double duration_s = 2;
  uint16_t tcp_port = 0;
  size_t pool_bytes = 256U << 20;
  TransportSettings settings;
};

class Shard final : private LinkHandler {
 public:
  Shard(const Options& options, LinkEmulator& emulator, size_t index, size_t shard_index)
      : options_(options),
        shard_index_(shard_index),
        emulated_(options.port_rates_mbit_s.empty() ? nullptr
                                                    : std::make_unique<EmulatedNetwork>(loop, tcp_, emulator)),
        pool_(options.pool_bytes, false),
        transport_(loop, emulated_ ? static_cast<Network&>(*emulated_) : tcp_, pool_, options.settings, "") {
    transport_.listen(get_endpoint(index), [](Service, const std::string&) { return PeerIdentity{}; });
    transport_.register_service(Service::kRoute, [this](std::unique_ptr<Link> link) {
      link->set_handler(*this);
      input_ = std::move(link);
    });
    if (index < options.hop_count) {
      output_ = transport_.connect(get_endpoint(index + 1), Service::kRoute, *this);
    }
    if (index == 0) {
      start_source();
    }
  }

  EpollLoop loop;
  Totals totals;

 private:
  Endpoint get_endpoint(size_t index) const {
    Endpoint endpoint;
    for (size_t port = 0; port < kPortCount; ++port) {
      endpoint.push_back(
          {"127.0.0.1", static_cast<uint16_t>(options_.tcp_port +
                                              (index * options_.shard_count + shard_index_) * kPortCount + port)});
    }
    return endpoint;
  }

  void start_source() {
    next_due_time_ = loop.refresh_time();
    for (uint64_t key = 0; key < options_.stream_count; ++key) {
      SourceStream& source = sources_.emplace_back(loop, pool_, *output_, key);
      if (options_.offered_mbit_s == 0) {
        source.add_chunk(next_due_time_, options_.chunk_bytes, true);
      }
    }
    if (options_.offered_mbit_s > 0) {
      due_timer_.start_at(next_due_time_);
    }
  }

  void add_due_chunks() {
    const Duration interval = from_seconds(static_cast<double>(options_.chunk_bytes) * 8e-6 / options_.offered_mbit_s);
    for (; next_due_time_ <= loop.get_time(); next_due_time_ += interval) {
      sources_[chunk_count_++ % sources_.size()].add_chunk(next_due_time_, options_.chunk_bytes);
    }
    due_timer_.start_at(next_due_time_);
  }

  void on_channel(std::unique_ptr<ChannelReceiver> channel) override {
    if (output_) {
      streams_.push_back(std::make_unique<ForwardedStream>(std::move(channel), *output_, streams_.size()));
    } else {
      streams_.push_back(std::make_unique<SinkStream>(std::move(channel), loop, totals));
    }
  }

  void on_link_closed(const LinkError& error) override { fmt::print(stderr, "{}\n", error.message); }

  const Options& options_;
  size_t shard_index_;
  TcpNetwork tcp_{loop, std::vector<std::string>(kPortCount)};
  std::unique_ptr<EmulatedNetwork> emulated_;
  BufferPool pool_;
  Transport transport_;
  std::unique_ptr<Link> input_;
  std::unique_ptr<Link> output_;
  std::deque<SourceStream> sources_;
  std::vector<std::unique_ptr<Stream>> streams_;
  TimePoint next_due_time_;
  uint64_t chunk_count_ = 0;
  Timer due_timer_{loop, [this] { add_due_chunks(); }};
};

void print_result(const Options& options, const Totals& totals, double cpu_time_s) {
  const size_t chunk_count = totals.chunks.size();
  const auto bytes = static_cast<double>(totals.byte_count);
  const double hop_time_s = cpu_time_s / static_cast<double>(options.hop_count);
  fmt::print("{:.0f} Mb/s, {:.0f} chunks/s; per hop {:.3f} core-s/GB, {:.2f} us/chunk; p50 {:.2f} ms, p99 {:.2f} ms\n",
             bytes * 8e-6 / options.duration_s, static_cast<double>(chunk_count) / options.duration_s,
             hop_time_s * 1e9 / bytes, hop_time_s * 1e6 / static_cast<double>(chunk_count), totals.get_latency_ms(50),
             totals.get_latency_ms(99));
}

/// Returns the CPU seconds between `start_time` and `end_time`.
double run_shards(std::list<Shard>& shards, TimePoint start_time, TimePoint end_time) {
  std::vector<std::jthread> threads;
  for (Shard& shard : shards) {
    shard.totals = {.start_time = start_time, .end_time = end_time};
    threads.emplace_back([&loop = shard.loop](const std::stop_token& token) {
      const std::stop_callback callback(token, [&] { loop.stop(); });
      loop.run();
    });
  }
  std::this_thread::sleep_until(start_time);
  const std::clock_t start_cpu_time = std::clock();
  std::this_thread::sleep_until(end_time);
  return static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
}

void run_benchmark(const Options& options) {
  std::list<LinkEmulator> emulators;
  std::list<Shard> shards;
  // From the sink to the source, so that each node listens before its producer connects.
  for (size_t index = options.hop_count + 1; index-- > 0;) {
    emulators.emplace_back(EmulatorSettings{options.port_rates_mbit_s, from_seconds(options.port_delay_ms / 1000)});
    for (size_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
      shards.emplace_back(options, emulators.back(), index, shard_index);
    }
  }
  const TimePoint start_time = std::chrono::steady_clock::now() + from_seconds(options.warmup_s);
  const double cpu_time_s = run_shards(shards, start_time, start_time + from_seconds(options.duration_s));
  Totals totals;
  for (const Shard& shard : shards) {
    totals.byte_count += shard.totals.byte_count;
    totals.chunks.insert(totals.chunks.end(), shard.totals.chunks.begin(), shard.totals.chunks.end());
  }
  print_result(options, totals, cpu_time_s);
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  using namespace eagerpipe;
  Options options;
  std::vector<std::string> assignments;
  CLI::App app("Measures the transport on a chain of nodes with four ports each");
  app.add_option("--tcp-port", options.tcp_port, "The first of four TCP ports per shard")->required();
  app.add_option("--hops", options.hop_count)->check(CLI::Range(1, 64));
  app.add_option("--shards", options.shard_count, "Per node")->check(CLI::Range(1, 64));
  app.add_option("--streams", options.stream_count, "Per shard")->check(CLI::Range(1, 100'000));
  app.add_option("--chunk-bytes", options.chunk_bytes)->check(CLI::PositiveNumber);
  app.add_option("--offered-mbit-s", options.offered_mbit_s,
                 "Per shard, open loop; by default, as fast as credit allows");
  app.add_option("--port-rates-mbit-s", options.port_rates_mbit_s, "Of every node's emulated ports")
      ->delimiter(',')
      ->expected(kPortCount);
  app.add_option("--port-delay-ms", options.port_delay_ms, "Of the emulated ports");
  app.add_option("--pool-bytes", options.pool_bytes)->check(CLI::Range(BufferPool::kMinLimitBytes, size_t{1} << 40));
  app.add_option("--warmup-s", options.warmup_s);
  app.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--set", assignments, "transport.KEY=VALUE");
  CLI11_PARSE(app, argc, argv);
  try {
    options.settings = parse_transport_settings(assignments);
    run_benchmark(options);
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return static_cast<int>(error.get_exit_code());
  }
}
