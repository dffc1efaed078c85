// Measures the rate, round-trip time and CPU cost of one port over real TCP: emulated, encrypted, or plain. The port
// and its peers run on two threads, or in two processes with --side.
#include <algorithm>
#include <ctime>
#include <deque>
#include <optional>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "base/error.h"
#include "runtime/emulated_network.h"
#include "runtime/tcp_network.h"
#include "runtime/tls_network.h"

namespace eagerpipe {
namespace {

constexpr size_t kBlockBytes = 256U << 10;
constexpr size_t kPingBytes = 64;
constexpr Duration kWarmup = 500ms;

struct Options {
  std::string mode = "transmit";
  std::string side = "both";
  Address address{"127.0.0.1", 0};
  double rate_mbit_s = 0;
  double delay_ms = 0;
  double duration_s = 2;
  double stall_ms = 0;
  size_t connection_count = 1;
  TlsFiles tls_files;
};

enum class Behavior : uint8_t { kSend, kReceive, kPing, kEcho };

class Connection final : public SocketHandler {
 public:
  Connection(EventLoop& loop, std::unique_ptr<Socket> socket, Behavior behavior)
      : loop_(loop), socket_(std::move(socket)), behavior_(behavior), send_task_(loop, [this] { on_writable(); }) {
    socket_->set_handler(*this);
    send_task_.schedule();
  }

  uint64_t received_bytes = 0;
  std::vector<Duration> round_trip_times;

 private:
  static MutableByteView get_block() {
    thread_local Bytes block(kBlockBytes);
    return block;
  }

  void on_readable() override {
    const size_t size = socket_->read(std::array{get_block()});
    received_bytes += size;
    if (behavior_ == Behavior::kEcho) {
      socket_->write(std::array{ByteView(get_block().first(size))});
    } else if (behavior_ == Behavior::kPing && size > 0) {
      round_trip_times.push_back(loop_.refresh_time() - *std::exchange(ping_time_, std::nullopt));
      on_writable();
    }
  }

  void on_writable() override {
    if (behavior_ == Behavior::kSend && socket_->write(std::array{ByteView(get_block())}) == kBlockBytes) {
      send_task_.schedule();
    } else if (behavior_ == Behavior::kPing && !ping_time_.has_value()) {
      const TimePoint now = loop_.refresh_time();
      ping_time_ =
          socket_->write(std::array{ByteView(get_block().first(kPingBytes))}) > 0 ? std::optional(now) : std::nullopt;
    }
  }

  void on_closed(const std::string& /*reason*/) override {}

  EventLoop& loop_;
  std::unique_ptr<Socket> socket_;
  Behavior behavior_;
  Task send_task_;
  std::optional<TimePoint> ping_time_;
};

/// The measured port, which listens, or all of its peers. The side that receives or pings prints the result.
class Side {
 public:
  Side(const Options& options, bool is_port) : options_(options), behavior_(get_behavior(options.mode, is_port)) {
    if ((is_port && options.rate_mbit_s > 0) || options.delay_ms > 0) {
      emulator_.emplace(EmulatorSettings{{is_port ? options.rate_mbit_s : 0}, from_seconds(options.delay_ms / 1000)});
      network_ = &emulated_.emplace(loop_, *network_, *emulator_);
    }
    if (!options.tls_files.authority.empty()) {
      network_ = &tls_.emplace(loop_, *network_, options.tls_files);
    }
    const auto add = [this](std::unique_ptr<Socket> socket) {
      connections_.emplace_back(loop_, std::move(socket), behavior_);
    };
    if (is_port) {
      listener_ = network_->listen(0, options.address, add);
    }
    for (size_t index = 0; !is_port && index < options.connection_count; ++index) {
      add(network_->connect(0, options.address));
    }
    if (is_port && options.stall_ms > 0) {
      stall_timer_.start_periodic(from_seconds(options.stall_ms / 500));
    }
  }

  void run() {
    run_for(kWarmup);
    for (Connection& connection : connections_) {
      connection.received_bytes = 0;
    }
    const std::clock_t start_cpu_time = std::clock();
    const double duration_s = run_for(from_seconds(options_.duration_s));
    const double cpu_time_s = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
    if (behavior_ == Behavior::kReceive) {
      print_rate(duration_s, cpu_time_s);
    } else if (behavior_ == Behavior::kPing) {
      print_round_trip_times();
    } else {
      run_for(kWarmup);
    }
  }

 private:
  static Behavior get_behavior(const std::string& mode, bool is_port) {
    if (mode == "ping") {
      return is_port ? Behavior::kEcho : Behavior::kPing;
    }
    return is_port == (mode == "transmit") ? Behavior::kSend : Behavior::kReceive;
  }

  double run_for(Duration duration) {
    const TimePoint start = loop_.refresh_time();
    Timer timer(loop_, [this] { loop_.stop(); });
    timer.start_after(duration);
    loop_.run();
    return to_seconds(loop_.get_time() - start);
  }

  void print_rate(double duration_s, double cpu_time_s) const {
    double total_bytes = 0;
    uint64_t min_bytes = UINT64_MAX;
    for (const Connection& connection : connections_) {
      total_bytes += connection.received_bytes;
      min_bytes = std::min(min_bytes, connection.received_bytes);
    }
    fmt::print("{:.1f} Mb/s, slowest connection at {:.2f} of the mean, {:.2f} core-s/GB\n",
               total_bytes * 8e-6 / duration_s, min_bytes * connections_.size() / total_bytes,
               cpu_time_s * 1e9 / total_bytes);
  }

  void print_round_trip_times() {
    std::vector<Duration>& times = connections_.front().round_trip_times;
    if (times.empty()) {
      throw Error(ExitCode::kUnreachable, "no ping was answered");
    }
    std::ranges::sort(times);
    const auto get_ms = [&](size_t percentile) { return to_seconds(times[times.size() * percentile / 100]) * 1000; };
    fmt::print("round trip: min {:.3f} ms, p50 {:.3f} ms, p99 {:.3f} ms\n", get_ms(0), get_ms(50), get_ms(99));
  }

  const Options& options_;
  Behavior behavior_;
  EpollLoop loop_;
  TcpNetwork tcp_{loop_};
  std::optional<LinkEmulator> emulator_;
  std::optional<EmulatedNetwork> emulated_;
  std::optional<TlsNetwork> tls_;
  Network* network_ = &tcp_;
  std::unique_ptr<Listener> listener_;
  std::deque<Connection> connections_;
  Timer stall_timer_{loop_, [this] { std::this_thread::sleep_for(from_seconds(options_.stall_ms / 1000)); }};
};

void run_benchmark(const Options& options) {
  if (options.side != "both") {
    Side(options, options.side == "port").run();
    return;
  }
  Side port(options, true);
  Side peers(options, false);
  const std::jthread thread([&] { port.run(); });
  peers.run();
}

}  // namespace
}  // namespace eagerpipe

int main(int argc, char** argv) {
  eagerpipe::Options options;
  CLI::App app("Measures one network port over real TCP");
  app.add_option("--mode", options.mode, "What the port does")->check(CLI::IsMember({"transmit", "receive", "ping"}));
  app.add_option("--side", options.side)->check(CLI::IsMember({"both", "port", "peers"}));
  app.add_option("--host", options.address.host, "The port's address");
  app.add_option("--tcp-port", options.address.tcp_port)->required();
  app.add_option("--rate-mbit-s", options.rate_mbit_s, "Of the port; its peers are unlimited");
  app.add_option("--delay-ms", options.delay_ms, "Of both sides, so that a round trip takes four times as long");
  app.add_option("--duration-s", options.duration_s);
  app.add_option("--stall-ms", options.stall_ms, "The port's thread alternately sleeps and runs for this long");
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--tls-authority", options.tls_files.authority);
  app.add_option("--tls-certificate", options.tls_files.certificate);
  app.add_option("--tls-key", options.tls_files.private_key);
  CLI11_PARSE(app, argc, argv);
  try {
    eagerpipe::run_benchmark(options);
  } catch (const eagerpipe::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return static_cast<int>(error.get_exit_code());
  }
}
