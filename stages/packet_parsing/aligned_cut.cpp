#include "stages/packet_parsing/aligned_cut.h"

#include <algorithm>
#include <cstring>

#include "stages/packet_parsing/packet_decoder.h"
#include "stages/packet_parsing/pcap_header_search.h"

namespace eagerpipe {
namespace {

using Kind = CaptureFramer::Kind;

/// No writer is restarted in less time.
constexpr int64_t kMinRestartNs = 100'000;
/// Two files can overlap in time. A capture that a packet carries is usually older than this.
constexpr int64_t kMaxOverlapNs = 1'000'000'000;

enum class Verdict : uint8_t { kIntact, kAmbiguous, kCut };

/// Judges whether the packet's sender put the file header at `header` there. Files are sent from a payload's start, but
/// one that `is_later` than the packet, by more than clocks differ, cannot have existed then.
Verdict judge_payload(const CapturedPacket& captured, const uint8_t* header, bool is_later) {
  constexpr size_t kUdpHeaderBytes = 8;
  DecodedPacket packet;
  if (decode_packet(captured.link_type, {captured.bytes, captured.wire_bytes}, packet) != DecodeStatus::kDecoded ||
      (packet.protocol != kTcp && packet.protocol != kUdp)) {
    return Verdict::kCut;
  }
  const ByteView payload = packet.payload.get_captured();
  const uint8_t* const transport = packet.protocol == kTcp ? packet.tcp_header : payload.data() - kUdpHeaderBytes;
  if (has_valid_checksum(packet, {transport, std::to_address(payload.end())})) {
    return Verdict::kIntact;
  }
  const bool starts_payload = header == payload.data() || std::memcmp(header - 4, "\r\n\r\n", 4) == 0;
  return starts_payload && !is_later ? Verdict::kAmbiguous : Verdict::kCut;
}

/// Judges whether the file whose header is at `index` continues after `record`.
std::optional<Verdict> judge_inner_file(const CaptureParser& parser, ByteView bytes, CaptureFramer::Record record,
                                        size_t index) {
  CaptureParser inner_parser;
  CapturedPacket last_inner;
  size_t end = index;
  while (end < record.size) {
    const CaptureFramer::Record inner = inner_parser.get_framer().measure(&bytes[end]);
    if ((inner.kind != Kind::kPcapHeader && inner.kind != Kind::kPcapPacket) || end + inner.size > record.size) {
      return Verdict::kIntact;
    }
    inner_parser.parse(inner, &bytes[end], last_inner);
    end += inner.size;
  }
  const ByteView next = bytes.subspan(end);
  const CaptureFramer::Record next_if_intact = parser.get_framer().measure(next.data());
  const CaptureFramer::Record next_if_cut = inner_parser.get_framer().measure(next.data());
  if (next_if_intact.kind != Kind::kPcapPacket || !inner_parser.get_framer().is_plausible(next.data())) {
    return Verdict::kIntact;
  }
  if (next.size() < std::max(next_if_intact.size, next_if_cut.size)) {
    return std::nullopt;
  }
  const CapturedPacket outer = parser.parse_pcap_packet(bytes.first(end));
  const CapturedPacket if_intact = parser.parse_pcap_packet(next.first(next_if_intact.size));
  const CapturedPacket if_cut = inner_parser.parse_pcap_packet(next.first(next_if_cut.size));
  // Any host can send such a packet, so only the next record can show that the link type or the format has changed.
  if (if_intact.link_type != if_cut.link_type) {
    return !has_ip_header(if_intact) && has_ip_header(if_cut) ? Verdict::kCut : Verdict::kIntact;
  }
  if (parser.get_framer().get_format() != inner_parser.get_framer().get_format()) {
    const bool is_cut = !parser.get_framer().is_plausible(next.data()) ||
                        (!has_ip_header(if_intact) && has_ip_header(if_cut)) ||
                        (if_intact.time_ns < outer.time_ns - kMinRestartNs && if_cut.time_ns >= outer.time_ns);
    return is_cut ? Verdict::kCut : Verdict::kIntact;
  }
  const int64_t inner_interval_ns = if_cut.time_ns - last_inner.time_ns;
  const bool continues_inner_file =
      last_inner.time_ns == CapturedPacket::kNoTime ||
      (inner_interval_ns >= 0 && inner_interval_ns < kMaxOverlapNs + std::abs(if_intact.time_ns - outer.time_ns));
  const bool is_later =
      last_inner.time_ns != CapturedPacket::kNoTime && last_inner.time_ns - outer.time_ns >= kMaxOverlapNs;
  return continues_inner_file ? judge_payload(outer, &bytes[index], is_later) : Verdict::kIntact;
}

}  // namespace

bool has_ip_header(const CapturedPacket& captured) {
  DecodedPacket packet;
  decode_packet(captured.link_type, {captured.bytes, captured.wire_bytes}, packet);
  return packet.ip_version != 0;
}

bool may_have_aligned_cut(const CaptureFramer& framer, ByteView bytes, CaptureFramer::Record record) {
  const int64_t interval_ns = framer.get_pcap_time_ns(&bytes[record.size]) - framer.get_pcap_time_ns(bytes.data());
  return (interval_ns <= 0 || interval_ns >= kMinRestartNs) && find_pcap_header(bytes.first(record.size)) < record.size;
}

std::optional<AlignedCut> find_aligned_cut(const CaptureParser& parser, ByteView bytes, CaptureFramer::Record record) {
  if (!may_have_aligned_cut(parser.get_framer(), bytes, record)) {
    return AlignedCut{record.size};
  }
  const size_t index = find_pcap_header(bytes.first(record.size));
  const std::optional<Verdict> verdict = judge_inner_file(parser, bytes, record, index);
  if (!verdict) {
    return std::nullopt;
  }
  return AlignedCut{verdict == Verdict::kCut ? index : record.size, verdict == Verdict::kAmbiguous};
}

}  // namespace eagerpipe
