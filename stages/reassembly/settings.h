#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "stages/reassembly/reassembly_stage.h"

namespace eagerpipe {

inline constexpr uint64_t kSecondNs = 1'000'000'000;
/// Linux's default.
inline constexpr uint64_t kFragmentTimeoutNs = 30 * kSecondNs;

struct ReassemblySettings {
  /// Off by default: decode uses a small part of the payload, and the rest would cross the network for nothing (see
  /// journal/payload-forwarding.md). Turn it on with `forward_payload = "all"` for a plugin that reads payload.
  bool forwards_all_payload = false;
  /// `forward_payload = "files"`, which `decode` needs to hash the files of HTTP (see journal/protocol-events.md).
  bool forwards_http_bodies = false;
  /// Only TCP's numbers show that packets with different VLAN or tunnel identifiers are of one flow. Turn it off if
  /// the identifiers name paths, not networks (see journal/wrong-results.md).
  bool uses_network_ids = true;
  uint64_t tcp_timeout_ns = 300 * kSecondNs;
  uint64_t other_timeout_ns = 60 * kSecondNs;
  /// Per stream. Each kind of state has a fixed share, so that a flood of one kind evicts only that kind.
  uint64_t max_state_bytes = 128U << 20;
  /// The flows' share: 3/4 of a `max_state_bytes` that is set. The default holds the flows of 1 Gb/s of real traffic
  /// (see journal/lane-capacity.md), and keeps a snapshot below kMaxCallOutputBytes.
  uint64_t max_flow_bytes = 944U << 20;
  /// Above this rate in packet time, unanswered flows are summarized.
  uint32_t max_unanswered_flows_per_s = 5000;
  /// Only create_observed_reassembly_stage sets it.
  const PacketObserver* observer = nullptr;

  /// No flow, fragment or anomaly count is kept longer without a packet.
  int64_t get_max_timeout_ns() const {
    return static_cast<int64_t>(std::max({tcp_timeout_ns, other_timeout_ns, kFragmentTimeoutNs}));
  }

  /// Beyond this much in the flows' extensions, segments hardly wait for evidence of another connection.
  uint64_t get_max_extension_bytes() const { return max_flow_bytes / 6; }
  uint64_t get_max_out_of_order_bytes() const { return max_state_bytes / 16 * 3; }
  uint64_t get_max_fragment_bytes() const { return max_state_bytes / 16; }
  /// For the packets that wait after a jump of the timestamps. It is in addition to the shares above.
  uint64_t get_max_held_bytes() const { return max_state_bytes / 64; }
  /// For the first packets of new flows during a flood. It is in addition too.
  uint64_t get_max_waiting_bytes() const { return max_state_bytes / 4; }
};

/// Throws std::invalid_argument, naming the setting, if one is unknown or wrong.
ReassemblySettings parse_reassembly_settings(std::string_view settings_json);

}  // namespace eagerpipe
