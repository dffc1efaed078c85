// Captures of whole conversations, and the result of all four stages for them.
#pragma once

#include "tests/analysis_support/protocol_messages.h"
#include "tests/analysis_support/record_script.h"
#include "tests/reassembly/capture_builder.h"

namespace eagerpipe::testing {

struct TimedFrame {
  int64_t time_us = 0;
  std::string bytes;
};
using Frames = std::vector<TimedFrame>;

/// Appends the frames of one flow from 10.0.0.1 to 10.0.0.2, 1 ms apart. A TCP flow has no pure acknowledgments
/// unless the caller adds them.
class FlowScript {
 public:
  FlowScript(uint8_t protocol, uint16_t server_port, uint16_t client_port = 40000, uint32_t first_sequence = 1000);

  /// Appends a datagram, or a segment that acknowledges all of the opposite direction. Returns its index in `frames`.
  size_t send(Direction direction, const std::string& payload, uint8_t tcp_flags = kPsh | kAck);
  /// Appends the closing handshake, and returns `frames`.
  Frames& close();

  Frames frames;
  int64_t time_us = 0;

 private:
  uint8_t protocol_;
  std::array<uint16_t, 2> ports_;
  std::array<uint32_t, 2> next_sequences_;
};

std::string encode_pcap(const Frames& frames);

/// `reassembly` and `decode` run with small calls and a restart from a snapshot after each of many chunks.
Events analyze_capture(const std::string& capture);
/// Runs the stages once, for tests that analyze many captures.
Events analyze_capture_once(const std::string& capture);
/// Runs the last two stages on the output of `decode`.
Events classify_records(const std::vector<TestChunk>& chunks);

}  // namespace eagerpipe::testing
