#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "runtime/event_loop.h"
#include "runtime/network.h"
#include "runtime/shared_mapping.h"

namespace eagerpipe {

struct EmulatorSettings {
  /// One per port; 0 is unlimited. Without any, there is no emulator.
  std::vector<double> port_rates_mbit_s;
  Duration port_delay{};
  /// Emulators that name one file share the time on their ports, as the nodes of one host do. Empty for none.
  std::filesystem::path port_file;

  /// `Visitor` also takes lists, which SettingVisitor does not.
  template <class Visitor>
  void visit_settings(Visitor& visitor) {
    visitor.visit("emulator.port_rates_mbit_s", port_rates_mbit_s);
    visitor.visit("emulator.port_delay_ms", port_delay);
    visitor.visit("emulator.port_file", port_file);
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

  /// Throws if the settings' port file cannot be mapped.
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

  uint64_t get_sent_bytes(size_t port_index) const { return wires_->transmit.at(port_index).byte_count; }
  uint64_t get_received_bytes(size_t port_index) const { return wires_->receive.at(port_index).byte_count; }

 private:
  friend class EmulatedNetwork;

  /// Indexed by port. The last element is the path to State::slow_addresses.
  struct Wires {
    static constexpr size_t kSlowIndex = 8;

    std::array<Wire, kSlowIndex + 1> transmit;
    std::array<Wire, kSlowIndex + 1> receive;
  };

  void map_wires(const std::filesystem::path& path);
  void change_state(const std::function<void(State&)>& change);

  Wires private_wires_;
  std::optional<SharedMapping<Wires>> shared_wires_;
  /// One of the two.
  Wires* wires_ = &private_wires_;
  mutable std::mutex mutex_;
  State state_;
  std::list<std::function<void(const State&)>> subscribers_;
};

}  // namespace eagerpipe
