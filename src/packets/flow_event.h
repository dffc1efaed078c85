#pragma once

#include <istream>
#include <optional>
#include <vector>

#include "archive/chunk_label.h"

namespace eagerpipe {

/// What an event says about its flow.
struct FlowEvent {
  /// Only a `flow` event has it.
  struct Records {
    uint64_t first_offset = 0;
    uint64_t last_offset = 0;
    uint64_t count = 0;
  };

  StreamKey stream;
  uint64_t flow_id = 0;
  /// The event's chunk, which is not before the packet at `time_ns`.
  uint64_t sequence = 0;
  /// See hash_endpoints.
  uint64_t endpoint_hash = 0;
  bool is_tcp = false;
  std::array<uint16_t, 2> vlan_ids{};
  uint32_t tunnel_id = 0;
  /// Of one of its packets, rounded down to microseconds.
  int64_t time_ns = 0;
  /// `time_ns` is the flow's start, and the event may be of the flow's end.
  bool has_interval = false;
  std::optional<Records> records;
};

/// Reads JSON values, and returns one event for each flow that they name. It skips the events of a stream, such as
/// `chunk`. Throws Error (kBadInput), which names `input_name`.
std::vector<FlowEvent> read_flow_events(std::istream& input, const std::string& input_name);

}  // namespace eagerpipe
