#include "packets/packet_filter.h"

#include <absl/strings/ascii.h>
#include <pcap/pcap.h>

#include "archive/flow_filter.h"
#include "base/diagnostics.h"
#include "base/error.h"
#include "eagerpipe/serialization.h"
#include "stages/reassembly/fragment_table.h"
#include "stages/reassembly/frame_check_sequence.h"
#include "stages/reassembly/packet_layers.h"

namespace eagerpipe {
namespace {

constexpr size_t kMaxFragmentKeyCount = 1U << 20;
/// An expression that none of these link types takes is malformed: Ethernet, Linux cooked version 2, and radiotap.
constexpr std::array<uint16_t, 3> kCommonLinkTypes{1, 276, 127};

}  // namespace

PacketFilter::PacketFilter(const PacketFilterOptions& options)
    : times_(options.times), expression_(options.expression) {
  for (const std::string& host : options.hosts) {
    const std::optional<AddressRange> range = AddressRange::parse(std::string(absl::StripAsciiWhitespace(host)));
    if (!range) {
      throw Error(ExitCode::kUsage, fmt::format("--host {:?} is not an IP address or a CIDR range", host));
    }
    hosts_.insert(*range);
  }
  std::string error;
  if (!expression_.empty() && std::none_of(kCommonLinkTypes.rbegin(), kCommonLinkTypes.rend(), [&](uint16_t link_type) {
        return compile_expression(link_type, error) != nullptr;
      })) {
    throw Error(ExitCode::kUsage, fmt::format("--filter {:?} is invalid: {}", expression_, error));
  }
}

PacketFilter::Program PacketFilter::compile_expression(uint16_t link_type, std::string& error) const {
  // libpcap converts a file's link type, and compiles for a file and not for this machine, only if it opens one.
  Bytes header = encode(uint32_t{0xa1b2c3d4}, uint16_t{2}, uint16_t{4}, uint64_t{0}, uint32_t{0}, uint32_t{link_type});
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> handle(
      pcap_fopen_offline(fmemopen(header.data(), header.size(), "r"), message.data()), pcap_close);
  Program program(new bpf_program{}, [](bpf_program* code) {
    pcap_freecode(code);
    delete code;
  });
  if (!handle || pcap_compile(handle.get(), program.get(), expression_.c_str(), 1, 0) != 0) {
    error = handle ? pcap_geterr(handle.get()) : message.data();
    return nullptr;
  }
  return program;
}

bool PacketFilter::matches_expression(const CapturedPacket& packet) {
  const auto [program, is_new] = programs_.try_emplace(packet.link_type);
  if (std::string error; is_new) {
    program->second = compile_expression(packet.link_type, error);
    if (program->second == nullptr) {
      print_diagnostic("eagerpipe: --filter selects no packet of link type {}: {}\n", packet.link_type, error);
    }
  }
  const pcap_pkthdr header{{}, static_cast<uint32_t>(packet.bytes.size()), packet.wire_bytes};
  return program->second != nullptr && pcap_offline_filter(program->second.get(), &header, packet.bytes.data()) != 0;
}

bool PacketFilter::has_host(const DecodedPacket& packet) const {
  const size_t size = packet.ip_version == 4 ? 4 : 16;
  return packet.addresses != nullptr && (packet.ip_version == 4 || packet.ip_version == 6) &&
         (hosts_.includes(AddressRange::from_address({packet.addresses, size})) ||
          hosts_.includes(AddressRange::from_address({packet.addresses + size, size})));
}

bool PacketFilter::matches_hosts(const CapturedPacket& packet) {
  DecodedPacket decoded;
  const DecodeStatus status = decode_captured_packet(packet, decoded);
  const bool is_ip = status != DecodeStatus::kFragment || decoded.fragment_kind != FragmentKind::kWireless;
  if (status != DecodeStatus::kAggregate && is_ip && has_host(decoded)) {
    return true;
  }
  if (decoded.tunnel_type != TunnelType::kNone) {
    DecodedPacket outermost;
    outermost.tunnel_depth = packet_layers::kMaxTunnelDepth;
    if (decode_captured_packet(packet, outermost) == DecodeStatus::kDecoded && has_host(outermost)) {
      return true;
    }
  }
  if (status != DecodeStatus::kFragment && status != DecodeStatus::kAggregate) {
    return false;
  }
  bool is_match = false;
  visit_innermost_packets(packet, [&](const DecodedPacket& inner) { is_match |= has_host(inner); });
  if (status == DecodeStatus::kAggregate) {
    return is_match;
  }
  const auto key = std::bit_cast<std::array<uint64_t, 6>>(FragmentTable::make_key(decoded));
  if (decoded.fragment_offset == 0) {
    fragment_keys_.size() < kMaxFragmentKeyCount ? void() : fragment_keys_.clear();
    is_match ? void(fragment_keys_.insert(key)) : void(fragment_keys_.erase(key));
  }
  return fragment_keys_.contains(key);
}

}  // namespace eagerpipe
