#pragma once

#include <gtest/gtest.h>

#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {

using namespace std::string_literals;
using namespace nlohmann::literals;

/// A payload, or a gap if gap_bytes is not 0.
struct Segment {
  Direction direction;
  std::string payload;
  uint64_t gap_bytes = 0;
};

/// Returns the events of one flow. Payloads are split into parts of at most `max_payload_bytes`.
inline Events decode_flow(const FlowIdentity& identity, const std::vector<Segment>& segments,
                          size_t max_payload_bytes = SIZE_MAX / 2) {
  RecordScript script;
  const uint32_t flow = script.start_flow(identity);
  for (const Segment& segment : segments) {
    if (segment.gap_bytes > 0) {
      script.add_gap(flow, segment.direction, segment.gap_bytes);
    }
    for (size_t offset = 0; offset < segment.payload.size(); offset += max_payload_bytes) {
      script.add_payload(flow, segment.direction, segment.payload.substr(offset, max_payload_bytes));
    }
  }
  script.end_flow(flow);
  return AnalysisPipeline().run(script);
}

/// Returns the events of a TCP flow, after checking that those of `event_type` are the same for tiny segments.
inline Events decode_tcp_flow(uint16_t port, const std::vector<Segment>& segments, const std::string& event_type) {
  Events events = decode_flow(make_identity(kTcp, port), segments);
  for (const size_t max_payload_bytes : {1, 7}) {
    EXPECT_EQ(collect_values(decode_flow(make_identity(kTcp, port), segments, max_payload_bytes), event_type,
                             "/" + event_type),
              collect_values(events, event_type, "/" + event_type))
        << "segments of " << max_payload_bytes << " bytes";
  }
  return events;
}

}  // namespace eagerpipe
