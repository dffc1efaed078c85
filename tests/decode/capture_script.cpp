#include "tests/decode/capture_script.h"

#include "stages/classification/classification_stage.h"
#include "stages/decode/decode_stage.h"
#include "stages/feature_extraction/feature_extraction_stage.h"
#include "stages/reassembly/reassembly_stage.h"

namespace eagerpipe::testing {

FlowScript::FlowScript(uint8_t protocol, uint16_t server_port, uint16_t client_port, uint32_t first_sequence)
    : protocol_(protocol), ports_{client_port, server_port}, next_sequences_{first_sequence, 7 * first_sequence} {
  if (protocol == kTcp) {
    send(kToServer, "", kSyn);
    send(kToClient, "", kSyn | kAck);
    send(kToServer, "", kAck);
  }
}

size_t FlowScript::send(Direction direction, const std::string& payload, uint8_t tcp_flags) {
  const size_t opposite = direction ^ 1;
  const std::string transport = protocol_ == kTcp
                                    ? make_tcp(ports_[direction], ports_[opposite], tcp_flags,
                                               next_sequences_[direction], next_sequences_[opposite], payload)
                                    : make_udp(ports_[direction], ports_[opposite], payload);
  next_sequences_[direction] += payload.size() + ((tcp_flags & (kSyn | kFin)) != 0 ? 1 : 0);
  time_us += 1000;
  frames.push_back(
      {time_us, make_frame(make_ipv4(protocol_, transport, direction == kToServer ? Hosts{1, 2} : Hosts{2, 1}))});
  return frames.size() - 1;
}

Frames& FlowScript::close() {
  send(kToServer, "", kFin | kAck);
  send(kToClient, "", kFin | kAck);
  send(kToServer, "", kAck);
  return frames;
}

std::string encode_pcap(const Frames& frames) {
  PcapBuilder pcap;
  for (const TimedFrame& frame : frames) {
    pcap.seconds = kStartSeconds + frame.time_us / 1'000'000;
    pcap.fraction = frame.time_us % 1'000'000;
    pcap.add(frame.bytes);
  }
  return pcap.bytes;
}

Events analyze_capture(const std::string& capture) {
  const auto chunks =
      check_stage(*create_reassembly_stage("{}"), make_chunks(capture, std::max<size_t>(47, capture.size() / 200)));
  return classify_records(check_stage(*create_decode_stage("{}"), chunks));
}

Events analyze_capture_once(const std::string& capture) {
  static const auto kReassembly = create_reassembly_stage("{}");
  static const auto kDecode = create_decode_stage("{}");
  return classify_records(StageDriver(*kDecode).run_chunks(StageDriver(*kReassembly).run_chunks(make_chunks(capture))));
}

Events classify_records(const std::vector<TestChunk>& chunks) {
  static const auto kFeatureExtraction = create_feature_extraction_stage("{}");
  static const auto kClassification = create_classification_stage("{}");
  return parse_events(StageDriver(*kClassification).run_chunks(StageDriver(*kFeatureExtraction).run_chunks(chunks)));
}

}  // namespace eagerpipe::testing
