#include "node/loop_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "runtime/host_network.h"
#include "runtime/socket_address.h"

namespace eagerpipe {
namespace {

/// Outgoing connections leave through the interface of their port.
std::vector<std::string> list_source_hosts(const Endpoint& bind_addresses) {
  std::vector<std::string> hosts;
  for (const Address& address : bind_addresses) {
    hosts.push_back(is_wildcard_host(address.host) || is_loopback_host(address.host) ? "" : address.host);
  }
  return hosts;
}

}  // namespace

LoopThread::LoopThread(const std::string& thread_name, const NodeConfig& config, LinkEmulator* emulator,
                       std::optional<size_t> shard_index)
    : tcp_network_(loop_, list_source_hosts(config.bind_addresses), config.congestion_control) {
  loop_.enable_splicing();
  if (emulator != nullptr) {
    emulated_network_ = std::make_unique<EmulatedNetwork>(loop_, *network_, *emulator);
    network_ = emulated_network_.get();
  }
  if (config.has_tls()) {
    tls_network_ = std::make_unique<TlsNetwork>(loop_, *network_, config.tls);
    network_ = tls_network_.get();
  }
  if (shard_index && !config.host.empty()) {
    host_network_ =
        std::make_unique<HostNetwork>(loop_, *network_, fmt::format("{} {}", config.cluster.id, config.host),
                                      config.get_advertised_endpoint(*shard_index));
    network_ = host_network_.get();
  }
  thread_ = std::thread([this, thread_name] {
    pthread_setname_np(pthread_self(), thread_name.c_str());
    try {
      loop_.run();
    } catch (const std::exception& error) {
      spdlog::critical("{} failed: {}", thread_name, error.what());
      std::_Exit(static_cast<int>(ExitCode::kFailure));
    }
  });
}

void LoopThread::stop() {
  if (thread_.joinable()) {
    loop_.stop();
    thread_.join();
  }
}

}  // namespace eagerpipe
