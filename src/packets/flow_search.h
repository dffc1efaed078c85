#pragma once

#include <span>

#include "packets/flow_assigner.h"
#include "packets/flow_event.h"

namespace eagerpipe {

struct FlowSearchResult {
  /// Ascending and distinct.
  std::vector<RecordPosition> records;
  /// For each event.
  std::vector<uint64_t> record_counts;
  /// Some flow may continue after the last chunk that is known.
  bool reaches_tail = false;
};

/// Finds the records of the flows that `events` name, which are all of the source's stream. Adds what may be missing of
/// them to `report`.
///
/// A `flow` event has the offsets of its first and last record. Any other event has only the time of one packet, so the
/// search widens from there until no packet of those endpoints has come for the flow's timeout. It needs no other
/// event, and reads only the chunks whose filters may have a flow.
FlowSearchResult search_flows(PacketSource& source, std::span<const FlowEvent> events,
                              const ReassemblySettings& settings, StreamReport& report);

}  // namespace eagerpipe
