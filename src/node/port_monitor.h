#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "node/node_config.h"
#include "routing/cluster_map.h"

namespace eagerpipe {

/// Finds this node's ports that carry no traffic although their interfaces are up. It serves reports, not port
/// selection. The data links cannot tell, because a light link uses one port and abandons a port that stalls.
///
/// A round opens a link from each port in turn to one peer, and the next round takes another peer. A port is down if it
/// fails in several consecutive rounds in which another port succeeds, so a peer's fault is not attributed to it.
class PortMonitor : private LinkHandler {
 public:
  using MapGetter = std::function<std::shared_ptr<const ClusterMap>()>;

  /// `config` outlives the monitor.
  PortMonitor(EventLoop& loop, Network& network, const NodeConfig& config, MapGetter get_map);

  void renew_credential(const std::string& credential) { transport_.renew_credential(credential); }
  /// Indexed by port.
  std::vector<bool> list_down_ports() const;

 private:
  /// Presents the port `port_index` of a network as the only one.
  struct SinglePortNetwork final : Network {
    explicit SinglePortNetwork(Network& network) : inner(network) {}

    size_t get_port_count() const override { return 1; }
    std::unique_ptr<Listener> listen(size_t /*index*/, const Address& address, AcceptHandler handler) override {
      return inner.listen(port_index, address, std::move(handler));
    }
    std::unique_ptr<Socket> connect(size_t /*index*/, const Address& address) override {
      return inner.connect(port_index, address);
    }

    Network& inner;
    size_t port_index = 0;
  };

  void on_connected() override { finish_probe(true); }
  void on_link_closed(const LinkError& error) override { finish_probe(error.is_refused); }

  void start_round();
  void start_probe();
  void finish_probe(bool has_answer);

  const NodeConfig& config_;
  MapGetter get_map_;
  SinglePortNetwork network_;
  BufferPool pool_;
  Transport transport_;
  /// Selects the peer. It starts at a hash of the node's name, so that the nodes probe different peers.
  size_t round_index_;
  Endpoint peer_endpoint_;
  std::unique_ptr<Link> link_;
  /// Whether the peer answered, for each port that this round has probed.
  std::vector<bool> answers_;
  /// Per port, the consecutive rounds in which it has failed while another port succeeded.
  std::vector<size_t> failure_counts_;
  Timer round_timer_;
};

}  // namespace eagerpipe
