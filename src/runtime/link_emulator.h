#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <set>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "runtime/event_loop.h"
#include "runtime/network.h"

namespace eagerpipe {

struct EmulatorSettings {
  /// One per port; 0 is unlimited. Without any, there is no emulator.
  std::vector<double> port_rates_mbit_s;
  Duration port_delay{};

  /// `Visitor` also takes lists, which SettingVisitor does not.
  template <class Visitor>
  void visit_settings(Visitor& visitor) {
    visitor.visit("emulator.port_rates_mbit_s", port_rates_mbit_s);
    visitor.visit("emulator.port_delay_ms", port_delay);
  }
};

struct EmulatedPort {
  /// In each direction, across all peers and shards. 0 is unlimited.
  double rate_mbit_s = 0;
  /// One way; a hop crosses two ports. Under 0.5 ms it is applied twice to received bytes and not to sent ones, which
  /// needs no copy, and is the same between ports of equal delay.
  Duration delay{};
  /// Dropped bytes and closes stall, and continue when the drop ends.
  bool drops_transmit = false;
  bool drops_receive = false;
};

/// The emulated ports of one node or client, which its EmulatedNetworks share and must not outlive. Thread-safe. A
/// change takes effect in each loop's next iteration. See journal/link-emulator.md.
class LinkEmulator {
 public:
  /// One direction of a port.
  struct alignas(64) Wire {
    /// The end of the last reservation.
    std::atomic<TimePoint> free_time{};
    std::atomic<uint64_t> byte_count = 0;
  };

  struct State {
    std::vector<EmulatedPort> ports;
    std::set<Address> blocked_addresses;
    std::set<Address> slow_addresses;
    double slow_rate_mbit_s = 0;
    uint64_t reset_count = 0;
  };

  explicit LinkEmulator(const EmulatorSettings& settings);

  EmulatedPort get_port(size_t port_index) const;
  void set_port(size_t port_index, const EmulatedPort& port);
  /// Applies the body of `POST /faults/port` (docs/admin-api.md), or throws Error (kBadInput) and changes nothing.
  void apply_port_fault(const nlohmann::json& request);
  /// Drops both directions of the connections that this side opens to `addresses`; replaces the previous set. An
  /// accepted connection does not show its peer's node, so a partition needs this on both nodes.
  void set_blocked_addresses(std::set<Address> addresses);
  /// Makes the connections that this side opens to `addresses` share one path of `rate_mbit_s` in each direction,
  /// instead of their ports; replaces the previous set.
  void set_slow_addresses(std::set<Address> addresses, double rate_mbit_s);
  /// Closes every connection once.
  void reset_connections();

  uint64_t get_sent_bytes(size_t port_index) const { return transmit_wires_.at(port_index).byte_count; }
  uint64_t get_received_bytes(size_t port_index) const { return receive_wires_.at(port_index).byte_count; }

 private:
  friend class EmulatedNetwork;

  void change_state(const std::function<void(State&)>& change);

  std::vector<Wire> transmit_wires_;
  std::vector<Wire> receive_wires_;
  Wire slow_transmit_wire_;
  Wire slow_receive_wire_;
  mutable std::mutex mutex_;
  State state_;
  std::list<std::function<void(const State&)>> subscribers_;
};

}  // namespace eagerpipe
