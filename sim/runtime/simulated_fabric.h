#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "sim/runtime/block_queue.h"

namespace eagerpipe {

class SimulatedProcess;
class Simulation;

struct SimulatedNetworkOptions {
  /// Bytes that one direction of a connection holds: written, but not yet read.
  size_t socket_buffer_bytes = 512U << 10;
  /// The share of reads and writes that transfer fewer bytes than they could.
  uint32_t short_transfer_percent = 5;
  /// A random addition of up to this much to each delay.
  Duration jitter = 10us;
  /// After one iteration in 200, a process is not scheduled for up to this long.
  Duration max_preemption{};
  /// What an iteration of a loop takes. It is positive, so that a loop that never waits cannot stop the clock.
  Duration iteration_time = 1us;
  /// Connections that share a port take turns after each segment.
  size_t max_segment_bytes = 16U << 10;
  /// A segment may reserve the ports this long before its process has written it, which saves an event. Other
  /// connections wait for that reservation, so a slow process with a long lead stalls its peers' ports.
  Duration max_reservation_lead = Duration::max();
};

struct SimulatedPort {
  /// In each direction, across all peers. 0 is unlimited.
  double rate_mbit_s = 10'000;
  /// One way; a hop crosses two ports.
  Duration delay = 50us;
  /// Dropped bytes stall, and continue when the drop ends.
  bool drops_transmit = false;
  bool drops_receive = false;
};

/// The CPU time that a host's processes pay for their I/O, on top of SimulatedNetworkOptions::iteration_time.
struct SimulatedCpu {
  /// One sleep and wake-up. If it is positive, the loops batch their polls as the real one does.
  Duration wake_time{};
  /// One call that reads or writes a socket or a disk, and each byte of it.
  Duration transfer_time{};
  double ns_per_byte = 0;
  /// Multiplies all CPU time, that of stages included.
  double cost_factor = 1;
};

struct SimulatedHost {
  struct Port {
    SimulatedPort settings;
    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    TimePoint transmit_end_time;
    TimePoint receive_end_time;
  };

  std::string name;
  std::vector<Port> ports;
  bool is_powered = true;
  SimulatedCpu cpu;
  /// The host whose ports, pair rates and partitions apply: this one, unless share_machine has named another.
  SimulatedHost* machine = nullptr;

  /// Port i has the host name "NAME.i".
  Endpoint get_endpoint(uint16_t tcp_port) const;
};

/// The simulated network between all hosts. Its sockets are BufferedSockets.
class SimulatedFabric {
 public:
  /// Where a socket or listener is.
  struct Attachment {
    SimulatedProcess* loop = nullptr;
    SimulatedHost* host = nullptr;
    size_t port_index = 0;

    SimulatedHost::Port& get_port() const { return host->machine->ports.at(port_index); }
    bool is_beside(const Attachment& other) const { return host != other.host && host->machine == other.host->machine; }
  };

  SimulatedFabric(Simulation& simulation, const SimulatedNetworkOptions& options)
      : simulation_(simulation), options_(options) {}

  const SimulatedNetworkOptions& get_options() const { return options_; }
  const SimulatedHost& get_host(const std::string& name) const { return hosts_.at(name); }
  /// Puts a host on the machine of another, which has as many ports. They then share those and all network faults, and
  /// the connections between them use no port. Each keeps its addresses, its power and its CPU.
  void share_machine(const std::string& guest_name, const std::string& owner_name) {
    hosts_.at(guest_name).machine = hosts_.at(owner_name).machine;
  }
  void set_port(const std::string& host_name, size_t port_index, const SimulatedPort& settings);
  void set_cpu(const std::string& host_name, const SimulatedCpu& cpu) { hosts_.at(host_name).cpu = cpu; }
  /// Limits each direction between two hosts, across all their ports. A `rate_mbit_s` of 0 removes the limit.
  void set_pair_rate(const std::string& first_name, const std::string& second_name, double rate_mbit_s);
  /// Drops what one host sends to another, or stops dropping it.
  void set_blocked(const std::string& source_name, const std::string& destination_name, bool is_blocked);
  /// The same in both directions.
  void set_partitioned(const std::string& first_name, const std::string& second_name, bool is_partitioned);
  /// The host's current connections deliver nothing any more, as behind a firewall that has lost its state.
  void silence_connections(const std::string& host_name);
  /// Both ends of each connection of the host, or of each one on that port, get a reset.
  void reset_connections(const std::string& host_name, size_t port_index = SIZE_MAX);
  /// Ends every drop and partition.
  void heal();

 private:
  friend class Simulation;
  friend class SimulatedProcess;
  class Connection;
  class SimulatedSocket;
  class SimulatedListener;

  SimulatedHost& add_host(const std::string& name, size_t port_count, const SimulatedPort& port);
  void set_powered(SimulatedHost& host, bool is_powered);
  std::unique_ptr<Listener> listen(const Attachment& local, const Address& address, Network::AcceptHandler handler);
  std::unique_ptr<Socket> connect(const Attachment& local, const Address& address);
  void discard_untransmitted_bytes(const EventLoop& loop);
  void close_sockets(const EventLoop& loop);
  bool is_reachable(const Attachment& source, const Attachment& destination) const;
  size_t shorten_transfer(size_t size);
  void visit_connections(const std::function<void(Connection&)>& visitor);
  void resume_connections();

  Simulation& simulation_;
  SimulatedNetworkOptions options_;
  std::map<std::string, SimulatedHost> hosts_;
  std::map<std::string, Attachment> ports_by_host_name_;
  std::set<std::pair<const SimulatedHost*, const SimulatedHost*>> blocked_pairs_;
  /// By source and destination. Only the rate and the transmit side are used.
  std::map<std::pair<const SimulatedHost*, const SimulatedHost*>, SimulatedHost::Port> slow_pairs_;
  std::map<Address, SimulatedListener*> listeners_;
  BlockQueue::Pool block_pool_;
  std::list<std::shared_ptr<Connection>> connections_;
};

}  // namespace eagerpipe
