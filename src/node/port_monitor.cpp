#include "node/port_monitor.h"

#include <algorithm>

#include "access/credentials.h"

namespace eagerpipe {
namespace {

constexpr Duration kRoundInterval = 10s;
/// Applies while a port fails, so that a failure is confirmed and a repair is noticed soon.
constexpr Duration kRetryInterval = 1s;
constexpr size_t kDownFailureCount = 3;

}  // namespace

PortMonitor::PortMonitor(EventLoop& loop, Network& network, const NodeConfig& config, MapGetter get_map)
    : config_(config),
      get_map_(std::move(get_map)),
      network_(network),
      pool_(BufferPool::kMinLimitBytes, false),
      transport_(loop, network_, pool_, config.transport, config.cluster.create_authority().sign_node_credential()),
      round_index_(std::hash<std::string>()(config.name)),
      failure_counts_(network.get_port_count()),
      round_timer_(loop, [this] { start_round(); }) {
  if (failure_counts_.size() > 1) {
    round_timer_.start_after(kRoundInterval);
  }
}

std::vector<bool> PortMonitor::list_down_ports() const {
  std::vector<bool> down_ports(failure_counts_.size());
  for (size_t port = 0; port < down_ports.size(); ++port) {
    down_ports[port] = failure_counts_[port] >= kDownFailureCount;
  }
  return down_ports;
}

void PortMonitor::start_round() {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  // Each port may be on a subnet of its own, which a peer with fewer ports lacks.
  std::vector<const Endpoint*> endpoints;
  for (const NodeInfo& node : map->nodes) {
    if (node.is_running() && node.name != config_.name && !node.shards.empty() &&
        node.shards.front().size() >= failure_counts_.size()) {
      endpoints.push_back(&node.shards.front());
    }
  }
  if (endpoints.empty()) {
    std::ranges::fill(failure_counts_, 0);
    round_timer_.start_after(kRoundInterval);
    return;
  }
  peer_endpoint_ = *endpoints[round_index_++ % endpoints.size()];
  answers_.clear();
  start_probe();
}

void PortMonitor::start_probe() {
  network_.port_index = answers_.size();
  link_ = transport_.connect({peer_endpoint_[answers_.size()]}, Service::kMap, *this);
}

void PortMonitor::finish_probe(bool has_answer) {
  link_.reset();
  answers_.push_back(has_answer);
  if (answers_.size() < failure_counts_.size()) {
    start_probe();
    return;
  }
  if (std::ranges::count(answers_, true) > 0) {
    for (size_t port = 0; port < answers_.size(); ++port) {
      failure_counts_[port] = answers_[port] ? 0 : failure_counts_[port] + 1;
    }
  }
  round_timer_.start_after(std::ranges::max(failure_counts_) > 0 ? kRetryInterval : kRoundInterval);
}

}  // namespace eagerpipe
