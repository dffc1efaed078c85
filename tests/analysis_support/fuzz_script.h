#pragma once

#include <utility>

#include "stages/decode/wire_reader.h"
#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"

namespace eagerpipe {

/// Interprets the bytes of `reader` as the traffic of a flow after its client has sent `opening`. Each step is a
/// control byte (bit 0 the direction, bits 1 to 3 the operation) and data after a 16-bit size.
inline RecordScript make_fuzz_script(const FlowIdentity& identity, std::string_view opening, WireReader reader) {
  enum Operation : uint8_t { kGap = 1, kQuicFrames, kUpdate, kNextFlow };
  RecordScript script;
  uint32_t flow = script.start_flow(identity);
  if (!opening.empty()) {
    script.add_payload(flow, kToServer, opening);
  }
  // Many tiny steps would cost time and find nothing new.
  for (int step = 0; step < 32 && reader.has_remaining(); ++step) {
    const uint32_t control = reader.read_integer(1);
    const auto direction = static_cast<Direction>(control & 1);
    const uint32_t size = reader.read_integer(2);
    const uint32_t operation = control >> 1 & 7;
    if (operation == kGap) {
      script.add_gap(flow, direction, size);
    } else if (operation == kUpdate) {
      script.advance_time(static_cast<int16_t>(size));
      script.update_flow(flow);
    } else if (operation == kNextFlow) {
      script.end_flow(std::exchange(flow, script.start_flow(identity)));
    } else if (const auto data = to_text(reader.read_bytes(std::min<size_t>(size, reader.get_remaining().size())));
               !data.empty()) {
      // A fuzzer cannot forge the authentication tag that precedes QUIC's frame parser.
      script.add_payload(flow, direction, operation == kQuicFrames ? QuicInitial().protect(std::string(data)) : data);
    }
  }
  script.end_flow(flow);
  return script;
}

/// The first byte selects the transport and the port.
inline RecordScript make_fuzz_script(ByteView input) {
  constexpr std::array<uint16_t, 8> kPorts{4444, 53, 443, 5353, 23, 123, 88, 137};
  WireReader reader(input);
  const uint32_t selector = reader.read_integer(1);
  FlowIdentity identity = make_identity((selector & 8) != 0 ? kUdp : kTcp, kPorts[selector % kPorts.size()]);
  identity.is_midstream = selector >> 4 & 1;
  return make_fuzz_script(identity, "", reader);
}

}  // namespace eagerpipe
